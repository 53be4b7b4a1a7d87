file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_grids STATIC ${sources})
add_library(Blockwork::grids ALIAS blockwork_grids)
target_include_directories(blockwork_grids PUBLIC ${PROJECT_SOURCE_DIR}/libs)
target_link_libraries(blockwork_grids PUBLIC Blockwork::blockwork PRIVATE Blockwork::io)
# The geometry is defined to the bit, so no fused multiply-add. The other two change no value, and
# let its loops be vectorized.
target_compile_options(blockwork_grids PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)

if(NOT SKBUILD)
  add_library(blockwork_grids_shared SHARED $<TARGET_OBJECTS:blockwork_grids>)
  target_link_libraries(blockwork_grids_shared PUBLIC blockwork_shared PRIVATE blockwork_io_shared)
  set_target_properties(blockwork_grids_shared PROPERTIES
    OUTPUT_NAME blockwork_grids
    EXPORT_NAME grids
    SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
    LINKER_LANGUAGE CXX)
  install(TARGETS blockwork_grids_shared EXPORT BlockworkTargets LIBRARY DESTINATION lib)
endif()
