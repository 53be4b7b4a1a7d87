#!/bin/bash
# 65,536 blocks on 4,096 workers of 256 local machines, one of which is killed midway. The answer must be the
# reference's, and nobody else may be evicted or replaced as coordinator. Needs about 40 GB of memory and 20 GB of disk.
set -euo pipefail
cd "$(dirname "$0")/../.."
folder=$(mktemp -d build/one-host-scale.XXXXXX)
trap 'rm -rf "$folder"' EXIT

drill=(--blocks 64,32,32 --rounds 40 --hot moving)
build/bin/blockwork drill "${drill[@]}" --machines 256 --processes 16 --schedule 16,16,16,16 --commit 10 \
  --kill m7@25 --dir "$folder/job" --json | tee "$folder/outcome"
grep -ho '"event":"[a-z-]*"' "$folder"/job/logs/*.jsonl | sort | uniq -c

grep -q "\"answer\":\"$(/usr/bin/python3 reference/drill.py "${drill[@]}")\"" "$folder/outcome"
# The logs must show one change of members and no other: the replay for m7.
changes=$(grep -hE '"event":"(replay|rollback|epoch|takeover|rejoin|worker-lost|pause)' "$folder"/job/logs/*.jsonl)
echo "$changes"
[[ $changes =~ ^[^$'\n']*'"event":"replay","detail":"m7 is silent"}'$ ]]
