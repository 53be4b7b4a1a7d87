# What find_package(Blockwork) reads. The library is shared, so its users need none of its own
# dependencies' headers or packages.
include(${CMAKE_CURRENT_LIST_DIR}/BlockworkTargets.cmake)
