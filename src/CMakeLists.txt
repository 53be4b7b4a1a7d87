# One target for each layer, each using only those before it.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*)
  add_library(blockwork_${name} STATIC ${sources})
  set_target_properties(blockwork_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(blockwork_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(blockwork_${name} PUBLIC ${ARGN})
endfunction()

find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

add_layer(core xxhash fmt::fmt)
add_layer(layout blockwork_core)
add_layer(protocol blockwork_layout)
add_layer(storage blockwork_protocol Threads::Threads)
add_layer(runtime blockwork_storage)

add_library(blockwork INTERFACE)
target_link_libraries(blockwork INTERFACE blockwork_runtime)
add_library(Blockwork::blockwork ALIAS blockwork)
