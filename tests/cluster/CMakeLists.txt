add_executable(probe_job probe_job.cpp)
target_link_libraries(probe_job PRIVATE Blockwork::blockwork)
