# Libraries that are built on base/ and the public API alone, and installed beside the core.

# Makes a shared library from the objects of blockwork_NAME, linked with the other arguments.
function(install_as_shared name)
  if(SKBUILD)
    return()
  endif()
  add_library(blockwork_${name}_shared SHARED $<TARGET_OBJECTS:blockwork_${name}>)
  target_link_libraries(blockwork_${name}_shared ${ARGN})
  set_target_properties(blockwork_${name}_shared PROPERTIES
    OUTPUT_NAME blockwork_${name}
    EXPORT_NAME ${name}
    SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
    LINKER_LANGUAGE CXX)
  search_for_libraries_in(blockwork_${name}_shared $ORIGIN)
  install(TARGETS blockwork_${name}_shared EXPORT BlockworkTargets LIBRARY DESTINATION lib)
endfunction()

add_subdirectory(base)
add_subdirectory(objects)
add_subdirectory(grids)
add_subdirectory(io)
add_subdirectory(algorithms)
