find_package(PkgConfig REQUIRED)
pkg_check_modules(census_formats REQUIRED IMPORTED_TARGET netcdf)
find_package(fmt REQUIRED)
find_package(Threads REQUIRED)
find_path(highway_headers hwy/highway.h REQUIRED)  # See simd.hpp for why we do not link it.

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_census STATIC ${sources})
target_include_directories(blockwork_census PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(blockwork_census PUBLIC Blockwork::io PkgConfig::census_formats
                      Blockwork::algorithms Blockwork::grids
                      PRIVATE blockwork_arguments fmt::fmt Threads::Threads)
target_include_directories(blockwork_census SYSTEM PRIVATE ${highway_headers})
# The script that draws the map becomes one string in the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS output/map.py)
file(READ output/map.py script)
file(CONFIGURE OUTPUT map.py.inc CONTENT "R\"script(@script@)script\"" @ONLY)
target_include_directories(blockwork_census PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# The census is defined to the bit, so no fused multiply-add. The other two change no value, and
# let loops that choose between numbers be vectorized.
target_compile_options(blockwork_census PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)
