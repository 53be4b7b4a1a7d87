#!/bin/bash
# Builds the simulator at each of the given commits, and prints its digests as CSV. Two commits
# with the same digests behave alike in every message and record of these seeds.
#
#     bench/digests.sh COMMIT...
set -euo pipefail

jobs=${JOBS:-$(nproc)}
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git clone --quiet --shared --no-checkout . "$tree"

echo commit,binary,first_seed,seeds,failed,digest
for commit in $(git rev-parse "$@"); do
  git -C "$tree" checkout --quiet "$commit"
  # A build that fails must not leave the previous commit's program to be measured.
  rm -f "$tree/build/bin/simulate"
  cmake -S "$tree" -B "$tree/build" -G Ninja >/dev/null
  ninja -C "$tree/build" -j "$jobs" simulate >&2
  binary=$(sha256sum "$tree/build/bin/simulate" | cut -c 1-8)
  # The first seed of each family in tests/simulation/scenario.hpp.
  for first in 0 250000000 500000000 1000000000 5000000000 5750000000; do
    "$tree/build/bin/simulate" --processes "$jobs" --first $first --seeds 1000 |
      sed -En "s/^([0-9]+) seeds, ([0-9]+) failed \(digest (.*)\)/${commit:0:7},$binary,$first,\1,\2,\3/p"
  done
done
