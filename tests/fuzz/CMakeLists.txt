file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
# These make the seeds.
set(formats external::netcdf external::blosc external::deflate external::lz4 external::zlib external::zstd)

# Only the build that run.sh configures links them: libFuzzer needs clang, and every layer
# instrumented. Any other compiles them, so that a change to what they use is noticed at once.
if(NOT CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  add_library(fuzz_targets OBJECT ${sources})
  target_link_libraries(fuzz_targets PRIVATE blockwork_io blockwork_api ${formats})
  target_include_directories(fuzz_targets PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(fuzz_targets PRIVATE -O0)  # never run
  return()
endif()

add_custom_target(fuzzers)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source} driver.cpp)
  target_link_libraries(${name} PRIVATE blockwork_io blockwork_api ${formats} -fsanitize=fuzzer)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  add_dependencies(fuzzers ${name})
endforeach()
