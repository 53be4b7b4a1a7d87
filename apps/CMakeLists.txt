add_subdirectory(arguments)
add_subdirectory(census)
add_subdirectory(drill)
add_subdirectory(blockwork)
