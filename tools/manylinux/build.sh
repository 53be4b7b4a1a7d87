#!/bin/bash
# Usage: build.sh WORK_DIR DIST_DIR
# Builds the manylinux wheel into DIST_DIR, on Debian 12 for x86-64. It needs no root. WORK_DIR keeps
# the toolchain and the libraries for the next time; delete it to take Debian's latest fixes.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source "$here/debian.sh"

work=$(realpath -m "$1")
dist=$(realpath -m "$2")
build_libraries=$here/../build_libraries.sh
export JOBS=${JOBS:-$(nproc)} CC=$work/toolchain/bin/cc CXX=$work/toolchain/bin/c++

recipe=$(cat "$here"/{toolchain.sh,stub_library.py,single_threaded.c} "$build_libraries" | sha256sum)
if [ "$(cat "$work/recipe" 2>/dev/null)" != "$recipe" ]; then
  echo "Making a toolchain for glibc 2.28 and fetching the libraries' sources, in $work"
  rm -rf "$work"/{recipe,toolchain,sources,libraries,notices,engine}
  "$here/toolchain.sh" "$work/toolchain"
  use_release "$work/apt"
  mkdir -p "$work/sources" "$work/notices"
  for library in $("$build_libraries" --list); do
    unpack_source "$work/sources/$library" "$library"
    cp "$work/sources/$library/debian/copyright" "$work/notices/$library"
    head -n 1 "$work/sources/$library/debian/changelog" | cut -d ' ' -f 1,2
  done >"$work/notices/VERSIONS"
  echo "$recipe" >"$work/recipe"
fi
"$build_libraries" "$work/sources" "$work/libraries"

[ -x "$work/venv/bin/pip" ] || /usr/bin/python3 -m venv "$work/venv"
PATH=$work/venv/bin:$PATH
# Installed here and not by pip's isolated build, whose changing paths would defeat the cache.
mapfile -t requirements < <(python -c 'import sys, tomllib
print(*tomllib.load(sys.stdin.buffer)["build-system"]["requires"], sep="\n")' <"$here/../../pyproject.toml")
pip install --quiet "${requirements[@]}" abi3audit auditwheel patchelf

# Every library is linked statically and its symbols are hidden, so that ours and those of the
# netCDF4 and h5py wheels, which each have an HDF5 of their own, never meet.
echo "Building the wheel"
rm -rf "$work/unchecked"
export LDFLAGS="-Wl,--exclude-libs,ALL,--gc-sections,--strip-all" CMAKE_BUILD_PARALLEL_LEVEL=$JOBS
export PKG_CONFIG_LIBDIR=$work/libraries/lib/pkgconfig
export CMAKE_PREFIX_PATH=$work/libraries
export CMAKE_ARGS="-DCMAKE_FIND_USE_CMAKE_SYSTEM_PATH=OFF -DCMAKE_CXX_COMPILER_LAUNCHER= -DBLOCKWORK_NOTICES=$work/notices"
pip wheel --quiet --no-deps --no-build-isolation --config-settings "build-dir=$work/engine" \
  --wheel-dir "$work/unchecked" "$here/../.."

# These fail if it uses anything beyond the stable ABI of Python or beyond manylinux_2_28.
abi3audit --strict "$work"/unchecked/*.whl
rm -f "$dist"/blockwork-*.whl
auditwheel repair --plat manylinux_2_28_x86_64 --only-plat --wheel-dir "$dist" "$work"/unchecked/*.whl
du -h "$dist"/blockwork-*.whl
