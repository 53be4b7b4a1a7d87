#!/bin/bash
# Usage: toolchain.sh DIR
# Makes DIR/bin/cc and DIR/bin/c++: Debian 12's GCC, building for manylinux_2_28. They compile
# against the headers of an older Debian, and link against stubs that have only the symbols which
# that standard allows. journal/packaging.md has the reasons.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source "$here/debian.sh"

dir=$(realpath -m "$1")
root=$dir/sysroot
stubs=$dir/stubs
arch=x86_64-linux-gnu
rm -rf "$dir"
mkdir -p "$dir/bin" "$stubs"

private_apt "$dir/apt-old" "deb $(old_mirror) $old_release main"
unpack_packages "$root" libc6 libc6-dev linux-libc-dev libgcc-s1 libstdc++6
# Python's headers are those of the oldest version that the wheel is for.
use_release "$dir/apt"
unpack_packages "$dir/new" libpython3.11-dev
cp -r "$dir/new/usr/include" "$root/usr/"
rm -r "$dir/new" "$dir/apt" "$dir/apt-old"

stub() { python3 "$here/stub_library.py" "$root/$1" "$stubs/$(basename "$1")" "${@:2}"; }
for library in libc.so.6 libm.so.6 libdl.so.2 libpthread.so.0 librt.so.1 libutil.so.1 ld-linux-x86-64.so.2; do
  stub "lib/$arch/$library" GLIBC_2.28
  ln -s $library "$stubs/${library%.*}"
done
stub "lib/$arch/libgcc_s.so.1" GCC_7.0.0
stub "usr/lib/$arch/libstdc++.so.6" GLIBCXX_3.4.24 CXXABI_1.3.11
cp "$root/usr/lib/$arch"/{*crt*.o,libc_nonshared.a} "$stubs/"
rm "$stubs/libc.so"
echo "GROUP(libc.so.6 libc_nonshared.a AS_NEEDED(ld-linux-x86-64.so.2))" >"$stubs/libc.so"

# What GCC 12's C++ library has and the machine's may lack, such as std::filesystem, is linked
# statically. The rest, and above all the handling of exceptions, is shared with the process.
cp "$(g++-12 -print-file-name=libstdc++.a)" "$stubs/libstdc++_newer.a"
gcc-12 -O2 -fPIC -c "$here/single_threaded.c" -o "$dir/single_threaded.o"
ar rs "$stubs/libstdc++_newer.a" "$dir/single_threaded.o"
echo "GROUP(libstdc++.so.6 libstdc++_newer.a AS_NEEDED(libpthread.so.0))" >"$stubs/libstdc++.so"

# GCC's C++ headers were configured for a glibc that has the clock-aware waits of 2.30.
mkdir -p "$dir/include/bits"
sed -E '/define _GLIBCXX_USE_PTHREAD_(COND_CLOCKWAIT|MUTEX_CLOCKLOCK|RWLOCK_CLOCKLOCK)/d' \
  "/usr/include/$arch/c++/12/bits/c++config.h" >"$dir/include/bits/c++config.h"

flags="--sysroot=$root -B$stubs -L$stubs -isystem $dir/include -ffunction-sections -fdata-sections"
for compiler in cc:gcc-12 c++:g++-12; do
  printf '#!/bin/sh\nexec %s %s "$@"\n' "$(command -v ccache) ${compiler#*:}" "$flags" >"$dir/bin/${compiler%:*}"
done
chmod +x "$dir"/bin/*
