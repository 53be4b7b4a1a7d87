#!/bin/bash
# Usage: pool_labels.sh RECORD
# Files of labels are large, and two with the same values differ in the order of their chunks. This
# keeps one of each content in the folder `labels` beside RECORD, and leaves links. Needs nccopy.
set -euo pipefail
shopt -s nullglob

cd "$1"
mkdir -p ../labels
plain=$(mktemp)
trap 'rm -f "$plain"' EXIT
for file in *.nc; do
  [ -L "$file" ] && continue
  nccopy -k cdf5 "$file" "$plain"
  pooled=../labels/$(sha256sum <"$plain" | cut -d ' ' -f 1).nc
  mv "$file" "$pooled"
  ln -s "$pooled" "$file"
done
