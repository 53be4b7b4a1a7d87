#!/bin/bash
# Times whole jobs once each, and prints their answers. Run it by turns in two built checkouts:
#   jobs.sh OCEAN.nc        a file from `blockwork synth 16,16,1024,2048`
set -u
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT

run() {
  TIMEFORMAT="$1 %R s, processor %U + %S s"
  rm -rf "$folder"/*
  time build/bin/blockwork "${@:2}" --json --dir "$folder/job" >"$folder/outcome" 2>/dev/null
  grep -oE '"(state|answer|recoveries)":[^,}]*' "$folder/outcome" | xargs
  if [[ $2 == census ]]; then md5sum <"$folder/catalog.csv"; fi
}

layout=(--machines 4 --processes 4)
census=(census "$1" -o "$folder/catalog.csv" --smooth 8 "${layout[@]}")
merges=(drill --blocks 4,4,4 --rounds 10000 --ghost-bytes 256 --state-bytes 1024 --merge-every 1)
run census "${census[@]}" --blocks 16,1,8,8
run census-across "${census[@]}" --blocks 1,1,16,16
run census-death "${census[@]}" --blocks 16,1,8,8 --kill m2@3
run FINE drill --blocks 64,32,32 --rounds 600 --ghost-bytes 256 --state-bytes 1024 "${layout[@]}"
run HEAVY drill --blocks 16,16,16 --rounds 200 --state-bytes 262144 --passes 4 --merge-every 20 "${layout[@]}"
run hot drill --blocks 16,16,16 --rounds 100 --ghost-bytes 16384 --merge-every 50 --hot fixed "${layout[@]}"
run merge "${merges[@]}" "${layout[@]}"
run merge-one-machine "${merges[@]}" --machines 1 --processes 16
run trivial drill --blocks 1,4,4 --rounds 1 "${layout[@]}"
run 4096-workers drill --blocks 64,32,32 --rounds 2 --machines 64 --processes 64 --schedule 16,16,16,16 --commit 1000
