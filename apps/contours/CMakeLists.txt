file(GLOB sources CONFIGURE_DEPENDS *.cpp)
choose_sources(sources CENSUS "\\.cpp$")
add_library(blockwork_contours STATIC ${sources})
target_link_libraries(blockwork_contours PUBLIC blockwork_census PRIVATE blockwork_arguments fmt::fmt external::json)
# The script that draws the map becomes one string in the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS map.py)
file(READ map.py script)
file(CONFIGURE OUTPUT map.py.inc CONTENT "R\"script(@script@)script\"" @ONLY)
target_include_directories(blockwork_contours PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# Every width of vector must give the same bits, so no fused multiply-add. The other two change no
# value, and let loops that choose between numbers be vectorized.
target_compile_options(blockwork_contours PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)
