#!/bin/bash
# Usage: build_libraries.sh SOURCES PREFIX [LIBRARY...]
#        build_libraries.sh --list
# Builds the libraries that Blockwork uses, by default all, as static libraries under PREFIX. It
# needs no root. SOURCES has each one's unpacked source in a folder of its name, in which it is
# built. CC, CXX and JOBS are respected. A library that is already under PREFIX is skipped.
set -euo pipefail

# Each may use those before it. The names are those of Debian's source packages.
all=(asio cli11 highway nlohmann-json3 zlib bzip2 lz4 libzstd libdeflate libisal libaec c-blosc xxhash
  fmtlib libsodium openssl curl hdf5 netcdf)
if [ "${1-}" = --list ]; then
  echo "${all[@]}"
  exit
fi

sources=$(realpath "$1")
prefix=$(realpath -m "$2")
shift 2
[ $# != 0 ] || set -- "${all[@]}"
export CC=${CC:-cc} CFLAGS="-O3 -fPIC" MAKEFLAGS=-j${JOBS:-$(nproc)}
export CPPFLAGS=-I$prefix/include LDFLAGS=-L$prefix/lib PKG_CONFIG_LIBDIR=$prefix/lib/pkgconfig

# CMake 4 refuses the older projects unless it is given a minimum for their policies.
with_cmake() {
  mkdir -p out && cd out
  cmake .. -G "Unix Makefiles" -DCMAKE_BUILD_TYPE=Release -DBUILD_SHARED_LIBS=OFF -DBUILD_TESTING=OFF \
    -DCMAKE_POSITION_INDEPENDENT_CODE=ON -DCMAKE_INSTALL_LIBDIR=lib -DCMAKE_POLICY_VERSION_MINIMUM=3.5 \
    -DCMAKE_INSTALL_PREFIX="$prefix" -DCMAKE_PREFIX_PATH="$prefix" "$@"
  make install
}

with_configure() {
  ./configure --prefix="$prefix" --libdir="$prefix/lib" --disable-shared --disable-dependency-tracking "$@"
}

# Usage: copy_in ARCHIVE HEADER...
copy_in() {
  install -Dm 644 -t "$prefix/lib" "$1"
  install -Dm 644 -t "$prefix/include" "${@:2}"
}

build_asio() { cp -r include/asio include/asio.hpp "$prefix/include/"; }
build_cli11() { with_cmake -DCLI11_BUILD_{TESTS,EXAMPLES,DOCS}=OFF; }
build_highway() { cp -r hwy "$prefix/include/"; }
build_nlohmann-json3() { cp -r include/nlohmann "$prefix/include/"; }
build_zlib() { ./configure --static --prefix="$prefix" && make libz.a && copy_in libz.a zlib.h zconf.h; }
build_bzip2() { make CC="$CC" CFLAGS="$CFLAGS" libbz2.a && copy_in libbz2.a bzlib.h; }
build_lz4() { make -C lib BUILD_SHARED=no PREFIX="$prefix" install; }
build_libzstd() { make -C lib PREFIX="$prefix" install-static install-includes install-pc; }
build_libdeflate() { make CC="$CC" libdeflate.a && copy_in libdeflate.a libdeflate.h; }
build_libisal() {
  make -f Makefile.unx CC="$CC" CFLAGS_="$CFLAGS" lib isa-l.h
  install -Dm 644 bin/isa-l.a "$prefix/lib/libisal.a"
  install -Dm 644 -t "$prefix/include/isa-l" include/*.h
}
build_libaec() { with_cmake && rm -f "$prefix"/lib/lib{aec,sz}.so*; }
build_c-blosc() {
  with_cmake -DBUILD_{SHARED,TESTS,FUZZERS,BENCHMARKS}=OFF -DPREFER_EXTERNAL_{LZ4,ZLIB,ZSTD}=ON
}
build_xxhash() {
  $CC $CFLAGS -c xxhash.c xxh_x86dispatch.c && ar rcs libxxhash.a xxhash.o xxh_x86dispatch.o
  copy_in libxxhash.a xxhash.h xxh_x86dispatch.h
}
build_fmtlib() { with_cmake -DFMT_{TEST,DOC}=OFF; }
build_libsodium() {
  [ -e configure ] || autoreconf --install
  with_configure --with-pic && make -C src install && make install-pkgconfigDATA
}

# It reads no configuration and loads no modules, since the machine's are for another version.
build_openssl() {
  ./Configure --prefix="$prefix" --libdir=lib --openssldir=/etc/ssl \
    no-{shared,tests,dso,engine,module,legacy,autoload-config}
  make build_libs && make install_dev
}

# For etcd and object stores, by HTTP and HTTPS. The host's certificates are found at run time.
build_curl() {
  with_cmake -DHTTP_ONLY=ON -DCURL_USE_OPENSSL=ON -DCURL_CA_FALLBACK=ON -DCURL_CA_{BUNDLE,PATH}=none \
    -D{BUILD_CURL_EXE,CURL_ZLIB,CURL_USE_LIBPSL,CURL_USE_LIBSSH2,USE_LIBIDN2}=OFF
}

# It is thread-safe, as is Debian's, with which the tests run.
build_hdf5() {
  with_cmake -DHDF5_BUILD_{TOOLS,UTILS,EXAMPLES,CPP_LIB}=OFF -DHDF5_DISABLE_COMPILER_WARNINGS=ON \
    -DHDF5_ENABLE_{Z_LIB_SUPPORT,SZIP_SUPPORT,SZIP_ENCODING}=ON -DHDF5_ENABLE_EMBEDDED_LIBINFO=OFF \
    -DHDF5_ENABLE_THREADSAFE=ON -DALLOW_UNSUPPORTED=ON \
    -DSZIP_LIBRARY="$prefix/lib/libsz.a" -DSZIP_INCLUDE_DIR="$prefix/include"
}

# Blockwork reads local files only, and has its own reader of Zarr.
build_netcdf() {
  LIBS="-lsz -laec -lz -lm -ldl -lpthread" with_configure --with-pic --disable-maintainer-mode \
    --disable-{dap,byterange,nczarr,libxml2,utilities,testsets,examples,plugins,filter-testing}
  make install
}

mkdir -p "$prefix"/{include,logs}
for library in "$@"; do
  log=$prefix/logs/$library
  [ ! -e "$log.done" ] || continue
  echo "Building $library"
  # As the condition of an `if`, the subshell would carry on after a command that fails.
  set +e
  (set -e; cd "$sources/$library"; "build_$library") >"$log.failed" 2>&1
  status=$?
  set -e
  [ $status = 0 ] || { tail -n 20 "$log.failed"; echo "The whole log is $log.failed"; exit 1; } >&2
  mv "$log.failed" "$log.done"
done
