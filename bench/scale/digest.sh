#!/bin/bash
# Usage: digest.sh BUNDLE FOLDER T,Z,Y,X
# On the server whose store.py has that FOLDER: prints the SHA-256 of the catalog that the last run
# has left there, of an ocean of that shape. A Zarr catalog is first printed as the CSV would be.
set -euo pipefail

for catalog in "$2"/buckets/bucket/out/*.{csv,zarr}; do
  [ -e "$catalog" ] || continue
  if [ -d "$catalog" ]; then "$1/bin/print_catalog" "$catalog" ${3//,/ }; else cat "$catalog"; fi |
    openssl sha256 -r | sed "s|\*stdin|$(basename "$catalog")|"
done
