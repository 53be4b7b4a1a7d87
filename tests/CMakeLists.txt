# ctest runs unit/ and simulation/. In cluster/ and audit/ this builds the jobs that pytest runs.
include(GoogleTest)

add_subdirectory(unit)
add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(cluster)
add_subdirectory(audit)
