file(GLOB sources CONFIGURE_DEPENDS *.cpp world/*.cpp jobs/*.cpp checkers/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(simulator OBJECT ${sources})
target_include_directories(simulator PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulator PUBLIC blockwork_protocol)

find_package(CLI11 REQUIRED)
add_library(simulator_main OBJECT main.cpp)
target_link_libraries(simulator_main PUBLIC simulator PRIVATE CLI11::CLI11)

add_executable(simulate)
target_link_libraries(simulate PRIVATE simulator_main simulator)
add_test(NAME Simulation.Seeds
         COMMAND simulate --seeds 10000 --processes 8 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_paths.txt)
set_tests_properties(Simulation.Seeds PROPERTIES LABELS simulation PROCESSORS 8 TIMEOUT 1800)

file(GLOB stories CONFIGURE_DEPENDS stories/*.cpp)
add_executable(simulation_stories ${stories})
target_link_libraries(simulation_stories PRIVATE simulator GTest::gtest_main)
gtest_discover_tests(simulation_stories DISCOVERY_MODE PRE_TEST PROPERTIES LABELS simulation TIMEOUT 1800)

# A sanitizer finds nothing new in them, and they would double its build.
if(NOT BLOCKWORK_SANITIZE)
  add_subdirectory(planted)
endif()
