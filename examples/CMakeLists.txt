# Builds inside Blockwork's tree, and also alone against an installed one:
#   cmake -S examples -B build-examples -DCMAKE_PREFIX_PATH=<where Blockwork is installed>
cmake_minimum_required(VERSION 3.25)
project(BlockworkExamples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Blockwork REQUIRED)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
find_path(GUDHI_INCLUDE_DIR gudhi/Simplex_tree.h)
if(NOT GUDHI_INCLUDE_DIR)
  message(STATUS "Leaving out persistence, which checks itself against GUDHI (libgudhi-dev)")
  list(FILTER sources EXCLUDE REGEX "/persistence.cpp$")
endif()

find_package(PNG QUIET)
if(NOT PNG_FOUND)
  message(STATUS "Leaving out the examples that write a PNG (libpng-dev)")
  list(FILTER sources EXCLUDE REGEX "/(compositing|mixed_layer_depth).cpp$")
endif()

foreach(source ${sources})
  cmake_path(GET source STEM example)
  add_executable(${example} ${source})
  target_link_libraries(${example} PRIVATE Blockwork::blockwork)
endforeach()

if(PNG_FOUND)
  target_link_libraries(compositing PRIVATE PNG::PNG)
  target_link_libraries(mixed_layer_depth PRIVATE Blockwork::algorithms PNG::PNG)
endif()
