# pip cannot install Debian's packages, so name those that are missing before CMake trips over one.
execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/install_packages.sh --list-missing build
  OUTPUT_VARIABLE missing OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
string(REGEX MATCHALL "lib[^ \n]+|nlohmann[^ \n]+|pkg-config|python3-dev" missing "${missing}")
list(JOIN missing " " missing)

# A cluster may have the libraries from elsewhere, so this explains a failure and causes none.
if(missing)
  message(WARNING "If this build fails, it is for want of these libraries. Run `make` once in "
    "${PROJECT_SOURCE_DIR}, or:\n  sudo apt-get install ${missing}\nThen run pip again.")
endif()

# After `make`, this leaves little but the binding to compile.
find_program(ccache_program ccache)
if(ccache_program AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${ccache_program})
endif()
