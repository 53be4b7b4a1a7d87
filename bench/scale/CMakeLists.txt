add_executable(deflate_fields deflate_fields.cpp)
target_link_libraries(deflate_fields PRIVATE Blockwork::io external::netcdf external::hdf5)

add_executable(print_catalog print_catalog.cpp)
target_link_libraries(print_catalog PRIVATE blockwork_census)

# These are copied into the bin folder of a bundle, and use its libraries.
set_target_properties(deflate_fields print_catalog download_floor PROPERTIES BUILD_RPATH "$ORIGIN/../lib")
add_custom_target(scale_programs DEPENDS deflate_fields print_catalog download_floor)
