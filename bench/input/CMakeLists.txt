find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

add_executable(read_floor read_floor.cpp)
target_link_libraries(read_floor PRIVATE Blockwork::io fmt::fmt Threads::Threads deflate isal zstd)
