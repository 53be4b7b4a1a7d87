file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)

# Only the build that run.sh configures links them: libFuzzer needs clang, and every layer
# instrumented. Any other compiles them, so that a change to what they use is noticed at once.
if(NOT CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  add_library(fuzz_targets OBJECT ${sources})
  target_link_libraries(fuzz_targets PRIVATE blockwork_runtime)
  target_compile_options(fuzz_targets PRIVATE -O0)  # never run
  return()
endif()

add_custom_target(fuzzers)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source} driver.cpp)
  target_link_libraries(${name} PRIVATE blockwork_runtime -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()
