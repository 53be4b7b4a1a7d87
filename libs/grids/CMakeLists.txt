file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_grids STATIC ${sources})
add_library(Blockwork::grids ALIAS blockwork_grids)
target_include_directories(blockwork_grids PUBLIC ${PROJECT_SOURCE_DIR}/libs)
target_link_libraries(blockwork_grids PUBLIC Blockwork::blockwork Blockwork::io PRIVATE fmt::fmt)
# The geometry is defined to the bit, so no fused multiply-add. The other two change no value, and
# let its loops be vectorized.
target_compile_options(blockwork_grids PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)

install_as_shared(grids PUBLIC blockwork_shared blockwork_io_shared PRIVATE fmt::fmt)
