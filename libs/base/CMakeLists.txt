# Both the engine and the libraries use this, and it uses neither. It is installed inside the core.
file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_base STATIC ${sources})
target_include_directories(blockwork_base PUBLIC ${PROJECT_SOURCE_DIR}/libs)
target_link_libraries(blockwork_base PUBLIC Threads::Threads PRIVATE fmt::fmt)
set_property(GLOBAL APPEND PROPERTY blockwork_layers blockwork_base)
