#!/bin/bash
# Usage: install_packages.sh GROUP...
# Says which packages of those groups of packages.txt are missing, and installs them. Where it
# cannot, or with INSTALL_PACKAGES=no, it only says so: the libraries may come from elsewhere, and
# CMake names any that it does not find.
set -euo pipefail

list="$(dirname "$0")/../packages.txt"
for group in "$@"; do
  grep -q "^$group " "$list" || { echo "packages.txt has no group '$group'" >&2; exit 2; }
done
wanted=$(for group in "$@"; do sed -n "s/^$group  *//p" "$list"; done | xargs -n 1 | sort -u)

# Usage: say TEXT PACKAGES
say() {
  echo "$1"
  echo $2 | fold -s -w 96 | sed 's/^/    /'
} >&2

carry_on_without() {
  say "$1, so nothing is installed (see docs/installing.md). Carrying on without these:" "$2"
  exit 0
}

command -v dpkg-query >/dev/null || carry_on_without "This is not Debian" "$wanted"
installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p' | sort -u)
missing=$(comm -23 <(echo "$wanted") <(echo "$installed"))
[ -n "$missing" ] || exit 0
[ "${INSTALL_PACKAGES-}" != no ] || carry_on_without "INSTALL_PACKAGES is no" "$missing"

as_root=()
if [ "$(id -u)" != 0 ]; then
  command -v sudo >/dev/null || carry_on_without "You are not root and have no sudo" "$missing"
  as_root=(sudo)
fi
say "Installing these Debian packages with ${as_root:+sudo }apt-get (to decline, add INSTALL_PACKAGES=no):" "$missing"
"${as_root[@]}" true || carry_on_without "sudo refused" "$missing"

# SYSTEMD_OFFLINE keeps etcd, munge and Slurm from starting their services: tests run their own.
apt_get=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive SYSTEMD_OFFLINE=1
  apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends $missing
