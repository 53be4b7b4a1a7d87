file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_algorithms STATIC ${sources})
add_library(Blockwork::algorithms ALIAS blockwork_algorithms)
target_include_directories(blockwork_algorithms PUBLIC ${PROJECT_SOURCE_DIR}/libs)
target_link_libraries(blockwork_algorithms PUBLIC Blockwork::blockwork Blockwork::io
                      PRIVATE external::highway fmt::fmt)
# Results are the same to the bit on every machine, so no fused multiply-add. The other two change
# no value, and let loops be vectorized.
target_compile_options(blockwork_algorithms PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)

install_as_shared(algorithms PUBLIC blockwork_shared blockwork_io_shared PRIVATE fmt::fmt)
