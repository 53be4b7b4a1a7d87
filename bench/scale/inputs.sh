#!/bin/bash
# Usage: inputs.sh BUNDLE FOLDER GRID-SIZE...      such as: rectilinear-16,16,1024,2048
# Makes FOLDER/GRID-SIZE.nc, deflated, with one chunk for each level of each snapshot. The machines
# need share no file system: each gets the same bytes and the same time of modification. Needs nccopy.
set -euo pipefail

blockwork=$1/bin/blockwork folder=$2
shift 2

make_input() {
  local file=$folder/$1.nc size=${1#*-} chunks=()
  "$blockwork" synth "$size" --grid "${1%-*}" -o "$file.plain.nc"
  for variable in u v; do chunks+=(-c "$variable:1,1,${size#*,*,}"); done
  nccopy -k nc4 -d 1 -s "${chunks[@]}" "$file.plain.nc" "$file"
  rm "$file.plain.nc"
  touch -d 2020-01-01 "$file"
}

mkdir -p "$folder"
makers=()
for name in "$@"; do
  make_input "$name" &
  makers+=($!)
done
for maker in "${makers[@]}"; do wait "$maker"; done
