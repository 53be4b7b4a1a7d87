#!/bin/bash
# 65,536 blocks on 256 local machines, one of which is killed in the third of a merge's four rounds. Rounds 1 to 10 are
# exchanges and 11 to 14 the merge, whose value goes into every block. The answer must be the reference's.
set -euo pipefail
cd "$(dirname "$0")/../.."
folder=$(mktemp -d build/one-host-merge.XXXXXX)
trap 'rm -rf "$folder"' EXIT

drill=(--blocks 64,32,32 --rounds 20 --merge-every 10)
build/bin/blockwork drill "${drill[@]}" --machines 256 --processes 1 --schedule 16,16,16,16 --commit 10 \
  --kill m16@13 --dir "$folder/job" --json | tee "$folder/outcome"

grep -q "\"answer\":\"$(/usr/bin/python3 reference/drill.py "${drill[@]}")\"" "$folder/outcome"
grep -h '"event":"died"' "$folder"/job/logs/*.jsonl
grep -hE '"event":"(replay|rollback)".*m16' "$folder"/job/logs/*.jsonl
