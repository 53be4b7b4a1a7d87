# Only in the build that run.sh configures: libFuzzer needs clang, and every layer instrumented.
if(NOT CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  return()
endif()

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source} driver.cpp)
  target_link_libraries(${name} PRIVATE blockwork_runtime -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()
