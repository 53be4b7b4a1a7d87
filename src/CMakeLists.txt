# One target for each layer, each using only those before it (tools/check_layers.py sees to that).
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  choose_sources(sources ETCD "/(etcd|etcd_supervisor)/[^/]*$")
  add_library(blockwork_${name} STATIC ${sources})
  target_include_directories(blockwork_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(blockwork_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY blockwork_layers blockwork_${name})
endfunction()

add_layer(core blockwork_base external::xxhash fmt::fmt OpenSSL::Crypto)
target_link_libraries(blockwork_core PRIVATE external::highway)
add_layer(layout blockwork_core)
add_layer(protocol blockwork_layout)
add_layer(storage blockwork_protocol blockwork_objects Threads::Threads external::asio external::json external::sodium
          OpenSSL::Crypto)
add_layer(transport blockwork_storage OpenSSL::SSL)
add_layer(runtime blockwork_transport ${CMAKE_DL_LIBS})
add_layer(job blockwork_runtime rt)  # Before glibc 2.34, timers are in librt.
add_layer(status blockwork_job)
add_layer(launcher blockwork_status)
add_layer(session blockwork_launcher)
add_layer(check blockwork_session)
add_layer(api blockwork_check CLI11::CLI11)
if(BLOCKWORK_WITH_ETCD)
  target_link_libraries(blockwork_storage PUBLIC external::curl)
endif()
# Asio 1.22 otherwise picks its allocator by the order of includes, and frees with the wrong one.
target_compile_definitions(blockwork_transport PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)

# What a job inside this tree links: all layers, but only the public headers.
add_library(blockwork INTERFACE)
target_include_directories(blockwork INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(blockwork INTERFACE $<LINK_ONLY:blockwork_api>)
add_library(Blockwork::blockwork ALIAS blockwork)
