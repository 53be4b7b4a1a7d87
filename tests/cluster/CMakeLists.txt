foreach(job probe_job gated_job flawed_job merge_job funnel_job saving_job spilling_job sweep_job)
  add_executable(${job} ${job}.cpp)
  target_link_libraries(${job} PRIVATE Blockwork::blockwork)
endforeach()

foreach(job sharing_job output_job sliding_job)
  add_executable(${job} ${job}.cpp)
  target_link_libraries(${job} PRIVATE Blockwork::io)
endforeach()

# Two builds of one library, for a job that is linked with the first.
foreach(gain 1 2)
  add_library(gain${gain} SHARED gain.cpp)
  target_compile_definitions(gain${gain} PRIVATE GAIN=${gain})
  set_target_properties(gain${gain} PROPERTIES OUTPUT_NAME gain
    LIBRARY_OUTPUT_DIRECTORY $<TARGET_FILE_DIR:probe_job>/gain${gain})
endforeach()
add_executable(setting_job setting_job.cpp)
target_link_libraries(setting_job PRIVATE Blockwork::blockwork gain1)
target_link_options(setting_job PRIVATE LINKER:--enable-new-dtags)  # LD_LIBRARY_PATH comes first
add_dependencies(setting_job gain2)

add_executable(reader_job reader_job.cpp)
target_include_directories(reader_job PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(reader_job PRIVATE blockwork_shared)

add_executable(huge_merge EXCLUDE_FROM_ALL ../soak/huge_merge.cpp)
target_link_libraries(huge_merge PRIVATE Blockwork::blockwork)

foreach(preloaded shim draft_faults bad_memory shared_fs fork_hazards locked_openssl
    stopped_clock)
  add_library(${preloaded} MODULE ${preloaded}.cpp)
  target_compile_options(${preloaded} PRIVATE -fno-sanitize=all)
  target_link_options(${preloaded} PRIVATE -fno-sanitize=all)
  set_target_properties(${preloaded} PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY $<TARGET_FILE_DIR:probe_job>)
endforeach()
target_link_libraries(locked_openssl PRIVATE OpenSSL::Crypto)

# Clang's OpenMP is a package of its own, so the sanitized tree goes without.
find_package(OpenMP QUIET COMPONENTS CXX)
if(TARGET OpenMP::OpenMP_CXX)
  add_executable(openmp_job openmp_job.cpp)
  target_link_libraries(openmp_job PRIVATE Blockwork::blockwork OpenMP::OpenMP_CXX)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libgomp.a OUTPUT_VARIABLE static_gomp
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND EXISTS ${static_gomp})
    add_executable(static_openmp_job openmp_job.cpp)
    target_compile_options(static_openmp_job PRIVATE -fopenmp)
    target_link_libraries(static_openmp_job PRIVATE Blockwork::blockwork ${static_gomp})
  endif()
endif()

add_executable(dataset_job dataset_job.cpp)
target_include_directories(dataset_job PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(dataset_job PRIVATE blockwork_io_shared)

foreach(job label_job statistics_job)
  add_executable(${job} ${job}.cpp)
  target_link_libraries(${job} PRIVATE Blockwork::algorithms)
endforeach()
