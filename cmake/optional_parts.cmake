option(BLOCKWORK_WITH_ETCD "Keep a job's ledger in etcd. Needs libcurl." ON)
option(BLOCKWORK_WITH_S3 "Use object stores and web servers. Needs libcurl." ON)
option(BLOCKWORK_WITH_NETCDF "Read and write NetCDF 4. Needs the NetCDF and HDF5 libraries." ON)
option(BLOCKWORK_WITH_CENSUS "The commands census, contours and synth." ON)

# Filters the list named `list` for a part such as ETCD. When the part is off, the files that match
# `pattern` are left out, and without_etcd.cpp takes their place and refuses whatever needs them.
function(choose_sources list part pattern)
  string(TOLOWER "/without_${part}\\.cpp$" replacement)
  set(replacements ${${list}})
  list(FILTER replacements INCLUDE REGEX ${replacement})
  list(FILTER ${list} EXCLUDE REGEX ${replacement})
  if(NOT BLOCKWORK_WITH_${part})
    list(FILTER ${list} EXCLUDE REGEX ${pattern})
    list(APPEND ${list} ${replacements})
  elseif(replacements)
    # Compile them all the same, so that a change which breaks that build is noticed at once.
    set_property(GLOBAL APPEND PROPERTY blockwork_replacements ${replacements})
  endif()
  set(${list} ${${list}} PARENT_SCOPE)
endfunction()
