add_executable(merge_bench merge_bench.cpp)
target_link_libraries(merge_bench PRIVATE Blockwork::blockwork CLI11::CLI11 fmt::fmt)

add_executable(gather_bench gather_bench.cpp)
target_link_libraries(gather_bench PRIVATE Blockwork::blockwork)
