add_library(blockwork_arguments STATIC arguments.cpp)
target_include_directories(blockwork_arguments PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(blockwork_arguments PUBLIC Blockwork::blockwork CLI11::CLI11 fmt::fmt)
