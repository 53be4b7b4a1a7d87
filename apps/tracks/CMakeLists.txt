file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(blockwork_tracks STATIC ${sources})
target_include_directories(blockwork_tracks PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(blockwork_tracks PUBLIC Blockwork::io
                      PRIVATE blockwork_arguments fmt::fmt external::json)
# A distance has the same bits whether a block or the writer computes it.
target_compile_options(blockwork_tracks PRIVATE -ffp-contract=off)
