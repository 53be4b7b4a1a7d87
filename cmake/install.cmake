# The installed tree: the command, the public headers, and all layers as one shared library.
include(CMakePackageConfigHelpers)

add_library(blockwork_shared SHARED)
get_property(layers GLOBAL PROPERTY blockwork_layers)
foreach(layer ${layers})
  target_sources(blockwork_shared PRIVATE $<TARGET_OBJECTS:${layer}>)
endforeach()
target_link_libraries(blockwork_shared PRIVATE ${layers})
target_compile_features(blockwork_shared INTERFACE cxx_std_20)
set_target_properties(blockwork_shared PROPERTIES
  OUTPUT_NAME blockwork
  EXPORT_NAME blockwork
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINKER_LANGUAGE CXX)

write_basic_package_version_file(BlockworkConfigVersion.cmake COMPATIBILITY SameMinorVersion)

search_for_libraries_in(blockwork_shared $ORIGIN)
install(TARGETS blockwork_shared EXPORT BlockworkTargets
  LIBRARY DESTINATION lib INCLUDES DESTINATION include)
install(DIRECTORY include/blockwork DESTINATION include)
install(EXPORT BlockworkTargets NAMESPACE Blockwork:: DESTINATION lib/cmake/Blockwork)
install(FILES cmake/BlockworkConfig.cmake ${PROJECT_BINARY_DIR}/BlockworkConfigVersion.cmake
  DESTINATION lib/cmake/Blockwork)
install(FILES LICENSE DESTINATION share/doc/blockwork)
