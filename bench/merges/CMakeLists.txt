add_executable(merge_bench merge_bench.cpp)
target_link_libraries(merge_bench PRIVATE Blockwork::blockwork CLI11::CLI11 fmt::fmt)

add_executable(gather_bench gather_bench.cpp)
target_link_libraries(gather_bench PRIVATE Blockwork::blockwork)

add_executable(window_bench window_bench.cpp)
target_link_libraries(window_bench PRIVATE Blockwork::blockwork)
