# ctest runs unit/ and simulation/. In cluster/ and audit/ this builds the jobs that pytest runs.
include(GoogleTest)

get_property(replacements GLOBAL PROPERTY blockwork_replacements)  # see cmake/optional_parts.cmake
add_library(replacements OBJECT ${replacements})
target_link_libraries(replacements PRIVATE blockwork_census blockwork_api)

add_subdirectory(unit)
add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(cluster)
add_subdirectory(audit)
