add_executable(probe_job probe_job.cpp)
target_link_libraries(probe_job PRIVATE Blockwork::blockwork)

add_executable(gated_job gated_job.cpp)
target_link_libraries(gated_job PRIVATE Blockwork::blockwork)

add_executable(flawed_job flawed_job.cpp)
target_link_libraries(flawed_job PRIVATE Blockwork::blockwork)

add_executable(merge_job merge_job.cpp)
target_link_libraries(merge_job PRIVATE Blockwork::blockwork)

add_executable(funnel_job funnel_job.cpp)
target_link_libraries(funnel_job PRIVATE Blockwork::blockwork)

add_executable(saving_job saving_job.cpp)
target_link_libraries(saving_job PRIVATE Blockwork::blockwork)

add_executable(spilling_job spilling_job.cpp)
target_link_libraries(spilling_job PRIVATE Blockwork::blockwork)

add_executable(sharing_job sharing_job.cpp)
target_link_libraries(sharing_job PRIVATE Blockwork::io)

add_executable(output_job output_job.cpp)
target_link_libraries(output_job PRIVATE Blockwork::io)

add_executable(reader_job reader_job.cpp)
target_include_directories(reader_job PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(reader_job PRIVATE blockwork_shared)

add_executable(huge_merge EXCLUDE_FROM_ALL ../soak/huge_merge.cpp)
target_link_libraries(huge_merge PRIVATE Blockwork::blockwork)

foreach(preloaded shim bad_memory)
  add_library(${preloaded} MODULE ${preloaded}.cpp)
  target_compile_options(${preloaded} PRIVATE -fno-sanitize=all)
  target_link_options(${preloaded} PRIVATE -fno-sanitize=all)
  set_target_properties(${preloaded} PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY $<TARGET_FILE_DIR:probe_job>)
endforeach()

# Clang's OpenMP is a package of its own, so the sanitized tree goes without.
find_package(OpenMP QUIET COMPONENTS CXX)
if(TARGET OpenMP::OpenMP_CXX)
  add_executable(openmp_job openmp_job.cpp)
  target_link_libraries(openmp_job PRIVATE Blockwork::blockwork OpenMP::OpenMP_CXX)
endif()

add_executable(dataset_job dataset_job.cpp)
target_include_directories(dataset_job PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(dataset_job PRIVATE blockwork_io_shared)

add_library(shared_fs MODULE shared_fs.cpp)
target_compile_options(shared_fs PRIVATE -fno-sanitize=all)
target_link_options(shared_fs PRIVATE -fno-sanitize=all)
set_target_properties(shared_fs PROPERTIES LIBRARY_OUTPUT_DIRECTORY $<TARGET_FILE_DIR:probe_job>)
