# simulate_planted and stories_planted are the simulator and its stories, linked against
# a copy of the protocol with bugs in it.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

set(protocol ${PROJECT_SOURCE_DIR}/src/protocol)
set(copy ${CMAKE_CURRENT_BINARY_DIR}/protocol)
file(GLOB_RECURSE originals CONFIGURE_DEPENDS ${protocol}/*.cpp)
string(REPLACE ${protocol} ${copy} copies "${originals}")
add_custom_command(
  OUTPUT ${copies} ${copy}/planted.inc
  COMMAND Python3::Interpreter plant.py bugs.toml ${protocol} ${copy}
  DEPENDS plant.py bugs.toml ${originals}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})

# Its own objects define all of the protocol, so the linker takes nothing from the real library.
add_library(planted_protocol OBJECT planted.cpp ${copies} ${copy}/planted.inc)
target_include_directories(planted_protocol PRIVATE ${copy})
target_compile_options(planted_protocol PRIVATE -include planted/planted.hpp)
target_link_libraries(planted_protocol PRIVATE simulator)
add_executable(simulate_planted)
target_link_libraries(simulate_planted PRIVATE planted_protocol simulator_main simulator)
add_executable(stories_planted)
target_link_libraries(stories_planted PRIVATE planted_protocol stories simulator GTest::gtest_main)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS bugs.toml)
file(READ bugs.toml text)
string(REGEX MATCHALL "[a-z-]+.\ncaught_by = .[a-z]+" bugs "${text}")
string(REPLACE "]\ncaught_by = \"" ":" bugs "${bugs}")
foreach(entry ${bugs})
  string(REPLACE ":" ";" entry ${entry})
  list(GET entry 0 bug)
  list(GET entry 1 checker)
  set(first 1)
  if(bug MATCHES "^sliding-")
    set(first ${first_seed_with_sliding_and_output})
  elseif(bug MATCHES "inside-a-window|group")
    set(first ${first_seed_with_windows})
  elseif(bug MATCHES "stripe")
    set(first ${first_seed_with_stripes_and_output})
  elseif(bug MATCHES "launch")
    set(first ${first_seed_with_launches})
  elseif(bug MATCHES "machine")
    set(first ${first_seed_with_a_bad_machine})
  elseif(bug MATCHES "^session-")
    set(first ${first_seed_of_sessions})
  elseif(bug MATCHES "^publishing-")
    set(first ${first_seed_of_publishing})
  elseif(bug MATCHES "output")
    set(first ${first_seed_with_output})
  endif()
  add_test(NAME Planted.${bug}
           COMMAND simulate_planted --first ${first} --seeds 100000 --processes 2 --until-caught-by ${checker})
  set_tests_properties(Planted.${bug} PROPERTIES ENVIRONMENT PLANTED_BUG=${bug} LABELS simulation TIMEOUT 1800)
endforeach()

string(REGEX MATCHALL "[a-z-]+.\nstory = .[A-Za-z.]+" bugs "${text}")
string(REPLACE "]\nstory = \"" ":" bugs "${bugs}")
foreach(entry ${bugs})
  string(REPLACE ":" ";" entry ${entry})
  list(GET entry 0 bug)
  list(GET entry 1 story)
  add_test(NAME Planted.${bug} COMMAND stories_planted --gtest_filter=${story})
  set_tests_properties(Planted.${bug} PROPERTIES ENVIRONMENT PLANTED_BUG=${bug} LABELS simulation
                       PASS_REGULAR_EXPRESSION "FAILED  . ${story}")
endforeach()
