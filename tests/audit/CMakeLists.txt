add_executable(audit_job audit_job.cpp)
target_link_libraries(audit_job PRIVATE Blockwork::blockwork Blockwork::io)
