# Libraries that are built on the public API alone, and installed beside the core.
add_subdirectory(grids)
add_subdirectory(io)
add_subdirectory(algorithms)
