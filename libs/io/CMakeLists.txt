file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
choose_sources(sources NETCDF "/(netcdf4|hdf5_storage|netcdf_hashes|netcdf_writer)\\.cpp$")
add_library(blockwork_io STATIC ${sources})
add_library(Blockwork::io ALIAS blockwork_io)
target_include_directories(blockwork_io PUBLIC ${PROJECT_SOURCE_DIR}/libs)
set(dependencies fmt::fmt Threads::Threads external::json external::xxhash external::blosc external::bzip2
                 external::deflate external::highway external::isal external::lz4 external::sodium external::szip external::zstd)
if(BLOCKWORK_WITH_NETCDF)
  list(APPEND dependencies external::netcdf external::hdf5_hl external::hdf5)
endif()
target_link_libraries(blockwork_io PUBLIC Blockwork::blockwork blockwork_objects PRIVATE ${dependencies})
set_source_files_properties(output/provenance.cpp output/parquet/footer.cpp
                            PROPERTIES COMPILE_DEFINITIONS BLOCKWORK_VERSION="${PROJECT_VERSION}")
# Unpacking is defined to the bit, so no fused multiply-add. The other two change no value, and let
# loops that choose between numbers be vectorized.
target_compile_options(blockwork_io PRIVATE -ffp-contract=off -fno-trapping-math -fno-math-errno)

install_as_shared(io PUBLIC blockwork_shared PRIVATE ${dependencies})
