#!/bin/bash
# Usage: install_packages.sh [--list-missing] GROUP...
# Installs the packages of those groups of packages.txt that are missing, or only lists them.
set -euo pipefail

only_list=false
if [ "${1-}" = --list-missing ]; then
  only_list=true
  shift
fi

list="$(dirname "$0")/../packages.txt"
for group in "$@"; do
  grep -q "^$group " "$list" || { echo "packages.txt has no group '$group'" >&2; exit 2; }
done
wanted=$(for group in "$@"; do sed -n "s/^$group  *//p" "$list"; done | xargs -n 1 | sort -u)

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian, so nothing is installed. The build needs the like of:" $wanted >&2
  exit 0
fi

installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p' | sort -u)
missing=$(comm -23 <(echo "$wanted") <(echo "$installed"))
[ -n "$missing" ] || exit 0
if $only_list; then
  echo $missing
  exit 0
fi

as_root=()
if [ "$(id -u)" != 0 ]; then
  if ! command -v sudo >/dev/null; then
    echo "Ask an administrator to run: apt-get install" $missing >&2
    exit 1
  fi
  as_root=(sudo)
fi
echo "Installing" $missing >&2
# SYSTEMD_OFFLINE keeps etcd, munge and Slurm from starting their services: tests run their own.
apt_get=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive SYSTEMD_OFFLINE=1
  apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends $missing
