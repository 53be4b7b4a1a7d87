#!/bin/bash
# Random fields, blocks, outputs and deaths in bw.apply, against xarray.
cd "$(dirname "$0")/../.." && make venv &&
  APPLY_SEEDS=300 exec build/venv/bin/python -m pytest -q -n 8 tests/python/test_apply.py -k random
