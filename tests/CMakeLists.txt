# The tests of real processes, in cluster/ and packaging/, are run by pytest.
include(GoogleTest)

foreach(folder unit simulation fuzz cluster audit)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
