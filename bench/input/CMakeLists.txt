add_executable(read_floor read_floor.cpp)
target_link_libraries(read_floor PRIVATE Blockwork::io fmt::fmt Threads::Threads
                      external::deflate external::isal external::zstd)

add_executable(chunk_bench chunk_bench.cpp)
target_link_libraries(chunk_bench PRIVATE Blockwork::io fmt::fmt external::hdf5 external::deflate external::isal)

add_executable(fast_cells fast_cells.cpp)
target_link_libraries(fast_cells PRIVATE Blockwork::blockwork Blockwork::io)

add_executable(download_floor download_floor.cpp)
target_link_libraries(download_floor PRIVATE Blockwork::io fmt::fmt external::curl external::deflate)

add_executable(decode_floor decode_floor.cpp)
target_link_libraries(decode_floor PRIVATE Blockwork::io fmt::fmt)
