file(GLOB sources CONFIGURE_DEPENDS *.cpp world/*.cpp jobs/*.cpp checkers/*.cpp publishing/*.cpp session/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(simulator OBJECT ${sources})
target_include_directories(simulator PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulator PUBLIC blockwork_protocol)

add_library(simulator_main OBJECT main.cpp)
target_link_libraries(simulator_main PUBLIC simulator PRIVATE CLI11::CLI11)

add_executable(simulate)
target_link_libraries(simulate PRIVATE simulator_main simulator)

file(GLOB stories CONFIGURE_DEPENDS stories/*.cpp)
add_library(stories OBJECT ${stories})
target_include_directories(stories PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stories PRIVATE simulator GTest::gtest)
add_executable(simulation_stories)
target_link_libraries(simulation_stories PRIVATE stories simulator GTest::gtest_main)

set(first_seed_with_windows 1000000000)  # as in scenario.hpp
set(first_seed_with_a_bad_machine 500000000)
set(first_seed_with_output 5000000000)
set(first_seed_with_notices 49000000000)
set(first_seed_with_spilling 250000000)
set(first_seed_with_a_lasting_copy_and_output 15000000000)
set(first_seed_with_bursts_and_output 45000000000)
set(first_seed_with_stripes_and_output 55000000000)
set(first_seed_with_stripes_and_everything 65937500000)
set(first_seed_with_launches 90000000000)
set(first_seed_with_launches_and_everything 95750000000)
set(first_seed_with_sliding_and_output 75000000000)
set(first_seed_of_sessions 900000000000)
set(first_seed_of_publishing 100000000000)
set(first_seed_with_everything 5750000000)
set(first_seed_with_timeouts 125000000)
set(first_seed_with_a_partial_fault 62500000)
set(first_seed_with_a_partial_fault_and_output 5062500000)
set(first_seed_with_everything_and_timeouts 5875000000)

# A sanitizer makes all of this several times slower, and would find nothing new in the planted bugs
# or at scale.
if(BLOCKWORK_SANITIZE)
  set(campaign --seeds 1000)
  set(windows_campaign --seeds 300)
  set(bad_machine_campaign --seeds 200)
  set(output_campaign --seeds 300)
  set(stripes_campaign --seeds 300)
  set(lasting_campaign --seeds 100)
  set(bursts_campaign --seeds 100)
  set(notices_campaign --seeds 200)
  set(spilling_campaign --seeds 200)
  set(everything_campaign --seeds 100)
  set(timeouts_campaign --seeds 100)
  set(partial_campaign --seeds 100)
  set(sliding_campaign --seeds 200)
  set(other_sliding_campaign --seeds 50)
  set(publishing_campaign --seeds 2000)
  set(left_out Scale.*)
else()
  # In 9 of 16, no link is congested and no fault waits for a gathering. That makes 20,000 whose faults
  # land anywhere, and which the checker of recoveries does not relax for congestion.
  set(campaign --seeds 36000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_paths.txt)
  set(windows_campaign --seeds 10000)
  set(bad_machine_campaign --seeds 5000)
  set(output_campaign --seeds 10000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_output_paths.txt)
  set(stripes_campaign --seeds 4000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_stripe_paths.txt)
  set(lasting_campaign --seeds 1500 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_lasting_paths.txt)
  set(bursts_campaign --seeds 2000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_redo_paths.txt)
  set(notices_campaign --seeds 3000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_notice_paths.txt)
  set(spilling_campaign --seeds 4000)
  set(everything_campaign --seeds 2000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_spill_paths.txt)
  set(timeouts_campaign --seeds 3000)
  set(partial_campaign --seeds 1500)
  set(sliding_campaign --seeds 4000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_sliding_paths.txt)
  set(other_sliding_campaign --seeds 800)
  set(publishing_campaign --seeds 100000 --must-reach ${CMAKE_CURRENT_SOURCE_DIR}/rare_publishing_paths.txt)
  add_subdirectory(planted)
endif()
add_test(NAME Simulation.Seeds COMMAND simulate --processes 8 ${campaign})
add_test(NAME Simulation.SeedsWithWindows
         COMMAND simulate --processes 8 --first ${first_seed_with_windows} ${windows_campaign})
add_test(NAME Simulation.SeedsWithABadMachine
         COMMAND simulate --processes 8 --first ${first_seed_with_a_bad_machine} ${bad_machine_campaign})
add_test(NAME Simulation.SeedsWithOutput
         COMMAND simulate --processes 8 --first ${first_seed_with_output} ${output_campaign})
add_test(NAME Simulation.SeedsWithNotices
         COMMAND simulate --processes 8 --first ${first_seed_with_notices} ${notices_campaign})
add_test(NAME Simulation.SeedsWithSpilling
         COMMAND simulate --processes 8 --first ${first_seed_with_spilling} ${spilling_campaign})
add_test(NAME Simulation.SeedsWithEverything
         COMMAND simulate --processes 8 --first ${first_seed_with_everything} ${everything_campaign})
add_test(NAME Simulation.SeedsWithTimeouts
         COMMAND simulate --processes 8 --first ${first_seed_with_timeouts} ${timeouts_campaign})
add_test(NAME Simulation.SeedsWithEverythingAndTimeouts
         COMMAND simulate --processes 8 --first ${first_seed_with_everything_and_timeouts} ${timeouts_campaign})
add_test(NAME Simulation.SeedsWithAPartialFault
         COMMAND simulate --processes 8 --first ${first_seed_with_a_partial_fault} ${partial_campaign})
add_test(NAME Simulation.SeedsWithAPartialFaultAndOutput
         COMMAND simulate --processes 8 --first ${first_seed_with_a_partial_fault_and_output} ${partial_campaign})
add_test(NAME Simulation.SeedsWithStripes
         COMMAND simulate --processes 8 --first ${first_seed_with_stripes_and_output} ${stripes_campaign})
add_test(NAME Simulation.SeedsWithStripesAndEverything
         COMMAND simulate --processes 8 --first ${first_seed_with_stripes_and_everything} ${partial_campaign})
add_test(NAME Simulation.SeedsWithLaunches
         COMMAND simulate --processes 8 --first ${first_seed_with_launches} ${timeouts_campaign})
add_test(NAME Simulation.SeedsWithLaunchesAndEverything
         COMMAND simulate --processes 8 --first ${first_seed_with_launches_and_everything} ${partial_campaign})
add_test(NAME Simulation.SeedsOfSessions
         COMMAND simulate --processes 8 --first ${first_seed_of_sessions} ${windows_campaign})
add_test(NAME Simulation.SeedsOfPublishing
         COMMAND simulate --processes 8 --first ${first_seed_of_publishing} ${publishing_campaign})
set_tests_properties(Simulation.Seeds Simulation.SeedsOfPublishing Simulation.SeedsOfSessions
                     Simulation.SeedsWithWindows Simulation.SeedsWithABadMachine
                     Simulation.SeedsWithOutput Simulation.SeedsWithNotices Simulation.SeedsWithSpilling
                     Simulation.SeedsWithEverything Simulation.SeedsWithTimeouts
                     Simulation.SeedsWithEverythingAndTimeouts
                     Simulation.SeedsWithAPartialFault Simulation.SeedsWithAPartialFaultAndOutput
                     Simulation.SeedsWithStripes Simulation.SeedsWithStripesAndEverything
                     Simulation.SeedsWithLaunches Simulation.SeedsWithLaunchesAndEverything
                     PROPERTIES LABELS simulation PROCESSORS 8 TIMEOUT 1800)

function(add_lasting_seeds name first)
  add_test(NAME Simulation.SeedsWithALastingCopy${name} COMMAND simulate --processes 8 --first ${first} ${ARGN})
  set_tests_properties(Simulation.SeedsWithALastingCopy${name} PROPERTIES LABELS simulation PROCESSORS 8 TIMEOUT 1800)
endfunction()
add_lasting_seeds("" ${first_seed_with_a_lasting_copy_and_output} ${lasting_campaign})
add_lasting_seeds(InAFolder 15000800000 ${lasting_campaign})
add_lasting_seeds(InAFolderThatSlide 25000800000 ${other_sliding_campaign})
add_lasting_seeds(ThatSlide 25000000000 ${other_sliding_campaign})
add_lasting_seeds(AndEverything 35937500000 ${other_sliding_campaign})

add_test(NAME Simulation.SeedsWithBursts
         COMMAND simulate --processes 8 --first ${first_seed_with_bursts_and_output} ${bursts_campaign})
add_test(NAME Simulation.SeedsWithBurstsAndEverything
         COMMAND simulate --processes 8 --first 45937500000 ${other_sliding_campaign})
set_tests_properties(Simulation.SeedsWithBursts Simulation.SeedsWithBurstsAndEverything
                     PROPERTIES LABELS simulation PROCESSORS 8 TIMEOUT 1800)

function(add_sliding_seeds name first)
  add_test(NAME Simulation.SeedsThatSlide${name} COMMAND simulate --processes 8 --first ${first} ${ARGN})
  set_tests_properties(Simulation.SeedsThatSlide${name} PROPERTIES LABELS simulation PROCESSORS 8 TIMEOUT 1800)
endfunction()
add_sliding_seeds("" ${first_seed_with_sliding_and_output} ${sliding_campaign})
add_sliding_seeds(WithoutOutput 70000000000 ${other_sliding_campaign})
add_sliding_seeds(WithEverything 75937500000 ${other_sliding_campaign})
add_sliding_seeds(WithLaunches 85000000000 ${other_sliding_campaign})

# These take a minute or more on one core, at least under a sanitizer. Their cost makes ctest start them first.
set(long_stories Progress.TheLargestOfAny*:Scale.*:Detection.Among1000*:BadMachine.NoneIsSuspected*:Simulation.ASeedReplays*:Joining.AStale*:Promise.AJobFinishesWithRoundTrips*)
gtest_discover_tests(simulation_stories DISCOVERY_MODE PRE_TEST TEST_FILTER ${long_stories}-${left_out}
                     PROPERTIES LABELS simulation TIMEOUT 1800 COST 100)
gtest_discover_tests(simulation_stories DISCOVERY_MODE PRE_TEST TEST_FILTER *-${long_stories}
                     PROPERTIES LABELS simulation TIMEOUT 1800)
