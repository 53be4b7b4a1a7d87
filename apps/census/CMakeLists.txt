file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
choose_sources(sources NETCDF "/output/(field|netcdf_file)\\.cpp$")
choose_sources(sources CENSUS "\\.cpp$")
add_library(blockwork_census STATIC ${sources})
target_include_directories(blockwork_census PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(blockwork_census PUBLIC Blockwork::io Blockwork::algorithms Blockwork::grids
                      PRIVATE blockwork_arguments fmt::fmt Threads::Threads external::json)
if(NOT BLOCKWORK_WITH_CENSUS)
  return()
endif()

target_link_libraries(blockwork_census PRIVATE external::highway)
if(BLOCKWORK_WITH_NETCDF)
  target_link_libraries(blockwork_census PUBLIC external::netcdf)
endif()
# The script that draws the map becomes one string in the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS output/map.py)
file(READ output/map.py script)
file(CONFIGURE OUTPUT map.py.inc CONTENT "R\"script(@script@)script\"" @ONLY)
target_include_directories(blockwork_census PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# The census is defined to the bit, so no fused multiply-add. The other two change no value, and
# let loops that choose between numbers be vectorized.
target_compile_options(blockwork_census PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)
