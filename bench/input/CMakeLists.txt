find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

add_executable(read_floor read_floor.cpp)
target_link_libraries(read_floor PRIVATE Blockwork::io fmt::fmt Threads::Threads deflate isal zstd)

find_package(PkgConfig REQUIRED)
pkg_check_modules(bench_hdf5 REQUIRED IMPORTED_TARGET hdf5)
add_executable(chunk_bench chunk_bench.cpp)
target_link_libraries(chunk_bench PRIVATE Blockwork::io fmt::fmt PkgConfig::bench_hdf5 deflate isal)
