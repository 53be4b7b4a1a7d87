file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
add_library(blockwork_algorithms STATIC ${sources})
add_library(Blockwork::algorithms ALIAS blockwork_algorithms)
target_include_directories(blockwork_algorithms PUBLIC ${PROJECT_SOURCE_DIR}/libs)
target_link_libraries(blockwork_algorithms PUBLIC Blockwork::blockwork Blockwork::io PRIVATE fmt::fmt)
# Results are the same to the bit on every machine, so no fused multiply-add. The other two change
# no value, and let loops be vectorized.
target_compile_options(blockwork_algorithms PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)

if(NOT SKBUILD)
  add_library(blockwork_algorithms_shared SHARED $<TARGET_OBJECTS:blockwork_algorithms>)
  target_link_libraries(blockwork_algorithms_shared
                        PUBLIC blockwork_shared blockwork_io_shared PRIVATE fmt::fmt)
  set_target_properties(blockwork_algorithms_shared PROPERTIES
    OUTPUT_NAME blockwork_algorithms
    EXPORT_NAME algorithms
    SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
    LINKER_LANGUAGE CXX)
  install(TARGETS blockwork_algorithms_shared EXPORT BlockworkTargets LIBRARY DESTINATION lib)
endif()
