#!/bin/bash
# A million seeds of the simulator. SEEDS and FIRST choose others.
set -euo pipefail
cd "$(dirname "$0")/../.."
build/bin/simulate --first "${FIRST:-1}" --seeds "${SEEDS:-1000000}" \
  --must-reach tests/simulation/rare_paths.txt "$@"
