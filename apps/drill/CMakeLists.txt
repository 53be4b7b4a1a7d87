add_library(blockwork_drill STATIC command.cpp drill.cpp)
target_include_directories(blockwork_drill PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(blockwork_drill PUBLIC Blockwork::blockwork PRIVATE blockwork_arguments)
