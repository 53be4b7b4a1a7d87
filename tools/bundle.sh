#!/bin/bash
# Usage: bundle.sh BUILD_DIR BUNDLE_DIR
# Makes an installed tree that can be copied anywhere on a Debian 12 that has no packages: it holds
# etcd and every shared library but glibc's, and finds them relative to itself.
set -euo pipefail

build=$1
bundle=$2

cmake --install "$build" --prefix "$bundle" >/dev/null
install "$(command -v etcd)" "$(command -v etcdctl)" "$bundle/bin/"

# glibc stays behind: it must match the loader of the machine that runs it.
glibc='^(ld-linux.*|lib(c|m|mvec|dl|rt|pthread|resolv|util|anl))\.so'
ldd "$bundle"/bin/* "$bundle"/lib/libblockwork*.so |
  sed -n 's/^\s*\(\S*\) => \(\/.*\) (0x.*/\1 \2/p' | sort -u | grep -Ev "$glibc" |
  while read -r name path; do
    [ -e "$bundle/lib/$name" ] || install -m 644 "$path" "$bundle/lib/$name"
  done

# A search path reaches only a file's direct needs, so each library gets its own.
find "$bundle/lib" -maxdepth 1 -type f -name '*.so*' -exec patchelf --set-rpath '$ORIGIN' {} +
echo "Made $bundle ($(du -sh "$bundle" | cut -f 1))"
