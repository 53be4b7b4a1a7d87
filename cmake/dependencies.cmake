# Finds every library that the chosen parts need, and names all the missing ones in one message.
# CMAKE_PREFIX_PATH says where else to look. docs/installing.md has the list for other systems.

# GCC 11 cannot compile one function for several levels of x86-64, as the kernels need.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 12)
  message(FATAL_ERROR "Blockwork needs GCC 12 or later, and ${CMAKE_CXX_COMPILER} is "
    "${CMAKE_CXX_COMPILER_VERSION}. Name another in CXX, and configure again with --fresh.")
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig QUIET)
set(missing_packages "")

# A package that CMake can find by itself, under the target names that it gives.
macro(need_package name version debian_package)
  find_package(${name} ${version} QUIET)
  if(NOT ${name}_FOUND)
    list(APPEND missing_packages "${name} ${version} or later (${debian_package})")
  endif()
endmacro()

# Defines the target external::NAME. Without LIBRARY it is only headers. MODULE is its name for
# pkg-config, whose answer is a hint. STATIC_NEEDS is what it calls, which a shared library records
# and a static one does not.
function(need_library name debian_package)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "HEADER;MODULE" "LIBRARY;STATIC_NEEDS")
  if(arg_MODULE AND PKG_CONFIG_FOUND)
    pkg_check_modules(hint_${name} QUIET ${arg_MODULE})
  endif()
  find_path(${name}_INCLUDE_DIR ${arg_HEADER} HINTS ${hint_${name}_INCLUDE_DIRS})
  set(found ${${name}_INCLUDE_DIR})
  if(arg_LIBRARY AND found)
    find_library(${name}_LIBRARY NAMES ${arg_LIBRARY} NAMES_PER_DIR HINTS ${hint_${name}_LIBRARY_DIRS})
    set(found ${${name}_LIBRARY})
  endif()
  if(NOT found)
    set(missing_packages ${missing_packages} "${name}, with ${arg_HEADER} (${debian_package})" PARENT_SCOPE)
    return()
  endif()

  if(arg_LIBRARY)
    add_library(external::${name} UNKNOWN IMPORTED)
    set_target_properties(external::${name} PROPERTIES IMPORTED_LOCATION ${${name}_LIBRARY})
  else()
    add_library(external::${name} INTERFACE IMPORTED)
  endif()
  target_include_directories(external::${name} INTERFACE ${${name}_INCLUDE_DIR})
  if(found MATCHES "\\.a$")
    target_link_libraries(external::${name} INTERFACE ${arg_STATIC_NEEDS})
  endif()
endfunction()

need_package(CLI11 2.1 libcli11-dev)
need_package(fmt 9 libfmt-dev)
need_package(OpenSSL 1.1.1 libssl-dev)
need_library(asio libasio-dev HEADER asio.hpp)
need_library(json nlohmann-json3-dev HEADER nlohmann/json.hpp)
need_library(sodium libsodium-dev HEADER sodium.h LIBRARY sodium MODULE libsodium)
need_library(xxhash libxxhash-dev HEADER xxhash.h LIBRARY xxhash MODULE libxxhash)

# The codecs of NetCDF 4 and Zarr chunks.
need_library(zlib zlib1g-dev HEADER zlib.h LIBRARY z MODULE zlib)
need_library(aec libaec-dev HEADER libaec.h LIBRARY aec)
need_library(szip libaec-dev HEADER szlib.h LIBRARY sz STATIC_NEEDS external::aec)
need_library(bzip2 libbz2-dev HEADER bzlib.h LIBRARY bz2)
need_library(deflate libdeflate-dev HEADER libdeflate.h LIBRARY deflate MODULE libdeflate)
need_library(isal libisal-dev HEADER isa-l/igzip_lib.h LIBRARY isal MODULE libisal)
need_library(lz4 liblz4-dev HEADER lz4.h LIBRARY lz4 MODULE liblz4)
need_library(zstd libzstd-dev HEADER zstd.h LIBRARY zstd MODULE libzstd)
need_library(blosc libblosc-dev HEADER blosc.h LIBRARY blosc MODULE blosc
             STATIC_NEEDS external::lz4 external::zlib external::zstd Threads::Threads)

if(BLOCKWORK_WITH_ETCD OR BLOCKWORK_WITH_S3)
  need_library(curl libcurl4-openssl-dev HEADER curl/curl.h LIBRARY curl MODULE libcurl
               STATIC_NEEDS OpenSSL::SSL)
endif()

if(BLOCKWORK_WITH_NETCDF)
  need_library(hdf5 libhdf5-dev HEADER hdf5.h LIBRARY hdf5 MODULE hdf5
               STATIC_NEEDS external::szip external::zlib Threads::Threads ${CMAKE_DL_LIBS})
  need_library(hdf5_hl libhdf5-dev HEADER hdf5_hl.h LIBRARY hdf5_hl MODULE hdf5 STATIC_NEEDS external::hdf5)
  need_library(netcdf libnetcdf-dev HEADER netcdf.h LIBRARY netcdf MODULE netcdf
               STATIC_NEEDS external::hdf5_hl external::blosc external::bzip2)
endif()

need_library(highway libhwy-dev HEADER hwy/highway.h)  # detail/simd.hpp says why we do not link it.

if(missing_packages)
  list(JOIN missing_packages "\n  " missing_packages)
  message(FATAL_ERROR "These libraries were not found. Debian's name for each is in brackets.\n"
    "  ${missing_packages}\n"
    "On Debian, `make` installs them. Elsewhere, or without root, see docs/installing.md.")
endif()
