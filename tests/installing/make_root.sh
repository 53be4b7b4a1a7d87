#!/bin/bash
# Usage: make_root.sh WORK_DIR KIND
# Makes WORK_DIR/roots/KIND, unless it is there: Debian's essential packages, the user "analyst", and
#   oldest    Python 3.11, on the oldest Debian that the mirrors carry
#   slurm     the same, and Slurm
#   newest    Python 3.13, on Debian 13
#   compiler  Python, GCC and build tools, but no library's headers, on Debian 12
#   fresh     apt, make, and sudo for the analyst, on Debian 12. This one is made anew every time.
set -euo pipefail
source "$(dirname "$0")/../../tools/manylinux/debian.sh"
work=$(realpath -m "$1")
root=$work/roots/$2
[ "$2" != fresh ] || rm -rf --one-file-system "$root"
[ ! -e "$root" ] || exit 0

# Usage: bootstrap DIR RELEASE MIRROR PACKAGE,...
bootstrap() {
  rm -rf --one-file-system "$1"
  mkdir -p "$1"
  mmdebstrap --variant=essential --include="passwd,$4" "$2" "$1" "deb $3 $2 main"
}

# The oldest Debian has only Python 3.9, so we build one there, as a cluster's administrators would.
build_python() {
  [ ! -e "$work/python" ] || return 0
  local builder=$work/python.builder
  bootstrap "$builder" "$old_release" "$(old_mirror)" \
    gcc,make,libc6-dev,libbz2-dev,libffi-dev,liblzma-dev,libreadline-dev,libsqlite3-dev,libssl-dev,zlib1g-dev
  use_release "$work/apt"
  unpack_source "$builder/source" python3.11 --skip-patches
  TMPDIR=/tmp chroot "$builder" sh -ec "cd /source
    ./configure --quiet --disable-test-modules OPT='-O1 -DNDEBUG -fwrapv'
    make -s -j ${JOBS:-$(nproc)} && make -s install" >/dev/null
  mv "$builder/usr/local" "$work/python"
  rm -r "$builder"
}

draft=$root.draft
case $2 in
newest) bootstrap "$draft" trixie "$(debian_mirror Debian)" python3-venv,libstdc++6 ;;
compiler) bootstrap "$draft" bookworm "$(debian_mirror Debian)" python3-venv,g++,make,perl,nasm,automake,libtool ;;
fresh)
  bootstrap "$draft" bookworm "$(debian_mirror Debian)" apt,make,sudo
  echo "analyst ALL=(ALL) NOPASSWD: ALL" >"$draft/etc/sudoers.d/analyst"
  # No package may start a service there, since it would share this machine's network.
  install -m 755 <(printf '#!/bin/sh\nexit 101\n') "$draft/usr/sbin/policy-rc.d"
  ;;
oldest | slurm)
  packages=libffi7,libreadline8,libsqlite3-0,libssl1.1,libstdc++6 # for Python, and for NumPy's wheel
  [ "$2" = oldest ] || packages+=,munge,slurm-client,slurmctld,slurmd
  build_python
  bootstrap "$draft" "$old_release" "$(old_mirror)" $packages
  cp -r "$work/python/." "$draft/usr/local/"
  ;;
esac
chroot "$draft" useradd --uid 4242 --create-home analyst
echo "127.0.0.1 localhost $(hostname)" >"$draft/etc/hosts"
mv "$draft" "$root"
