file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(blockwork_command ${sources})
set_target_properties(blockwork_command PROPERTIES OUTPUT_NAME blockwork)
target_link_libraries(blockwork_command
  PRIVATE blockwork_census blockwork_contours blockwork_drill blockwork_tracks blockwork_api blockwork_io blockwork_arguments)
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS VERSION="${PROJECT_VERSION}")
search_for_libraries_in(blockwork_command $ORIGIN/../lib)
install(TARGETS blockwork_command RUNTIME DESTINATION bin)

# The report's page becomes one string in the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS report/page.html report/page.js)
file(READ report/page.html page)
file(READ report/page.js script)
string(REPLACE @script@ "${script}" page "${page}")
file(CONFIGURE OUTPUT page.inc CONTENT "R\"page(@page@)page\"" @ONLY)
target_include_directories(blockwork_command PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
