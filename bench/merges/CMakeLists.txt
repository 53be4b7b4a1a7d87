add_executable(merge_bench merge_bench.cpp)
target_link_libraries(merge_bench PRIVATE Blockwork::blockwork CLI11::CLI11 fmt::fmt)
