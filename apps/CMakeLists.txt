add_subdirectory(census)
add_subdirectory(drill)
add_subdirectory(blockwork)
