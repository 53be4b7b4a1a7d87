file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(unit_tests ${sources})
target_include_directories(unit_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(unit_tests PRIVATE OBJECT_STORE_SCRIPT="${PROJECT_SOURCE_DIR}/tests/cluster/object_store.py")
target_link_libraries(unit_tests PRIVATE blockwork_census blockwork_api
                      external::blosc external::lz4 external::deflate external::zlib external::zstd
                      GTest::gmock GTest::gtest_main)
gtest_discover_tests(unit_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 600)
