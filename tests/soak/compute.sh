#!/bin/bash
# Random expressions, chunks and deaths in bw.compute, against xarray.
cd "$(dirname "$0")/../.." && make venv &&
  COMPUTE_SEEDS=1400 exec build/venv/bin/python -m pytest -q -n 8 tests/python/test_compute.py -k random
