#!/bin/bash
# A million seeds of the simulator, as many of publishing, a quarter as many that slide, and a tenth with bursts. SEEDS and FIRST choose others.
set -euo pipefail
cd "$(dirname "$0")/../.."
build/bin/simulate --first "${FIRST:-1}" --seeds "${SEEDS:-1000000}" \
  --must-reach tests/simulation/rare_paths.txt "$@"
build/bin/simulate --first 100000000000 --seeds "${SEEDS:-1000000}" "$@"
build/bin/simulate --first 75000000000 --seeds "$(( ${SEEDS:-1000000} / 4 ))" "$@"
for first in 15000000000 25000000000 35000000000; do  # with a lasting copy
  build/bin/simulate --first $first --seeds "$(( ${SEEDS:-1000000} / 20 ))" "$@"
done
build/bin/simulate --first 45000000000 --seeds "$(( ${SEEDS:-1000000} / 10 ))" "$@"
