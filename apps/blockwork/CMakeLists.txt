find_package(CLI11 REQUIRED)

add_executable(blockwork_command main.cpp job_commands.cpp node_commands.cpp plan_command.cpp)
set_target_properties(blockwork_command PROPERTIES OUTPUT_NAME blockwork)
target_link_libraries(blockwork_command
  PRIVATE blockwork_census blockwork_drill blockwork_runtime CLI11::CLI11)
install(TARGETS blockwork_command RUNTIME DESTINATION bin)
