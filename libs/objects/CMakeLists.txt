# The client of object stores and web servers. Like base/, it is open to the engine and to the
# libraries, and is installed inside the core.
file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
choose_sources(sources S3 "/transfers\\.cpp$")
add_library(blockwork_objects STATIC ${sources})
target_include_directories(blockwork_objects PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(blockwork_objects PUBLIC blockwork_base PRIVATE fmt::fmt external::json OpenSSL::Crypto)
if(BLOCKWORK_WITH_S3)
  target_link_libraries(blockwork_objects PRIVATE external::curl)
endif()
set_property(GLOBAL APPEND PROPERTY blockwork_layers blockwork_objects)
