#!/bin/bash
# A million seeds of the simulator, and as many of publishing and of fetching. SEEDS and FIRST choose others.
set -euo pipefail
cd "$(dirname "$0")/../.."
build/bin/simulate --first "${FIRST:-1}" --seeds "${SEEDS:-1000000}" \
  --must-reach tests/simulation/rare_paths.txt "$@"
build/bin/simulate --first 100000000000 --seeds "${SEEDS:-1000000}" "$@"
build/bin/simulate --first 200000000000 --seeds "${SEEDS:-1000000}" "$@"
