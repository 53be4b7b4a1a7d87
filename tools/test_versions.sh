#!/bin/bash
# This is `make test-versions`. It runs the tests that depend on xarray, Dask and Zarr with the oldest
# releases in _versions.py, and with the newest that pip finds. Those need a later Python than 3.11,
# which NEWEST_PYTHON names. One wheel serves both, and `make venv` has compiled it already.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${JOBS:=$(nproc)}" "${PYTHON:=/usr/bin/python3}" "${NEWEST_PYTHON:=python3.13}"
(($# > 0)) || set -- tests/python/test_{private_parts,closed_calls,compute,datasets,reduce,xarray}.py
tests=("$@")

rm -rf build/versions-wheel
CXX=${CXX:-c++} build/venv/bin/pip wheel --quiet --no-deps --no-build-isolation \
  --config-settings build-dir=build-python --wheel-dir build/versions-wheel .

# Usage: test_with NAME PYTHON REQUIREMENT...
test_with() {
  local venv=build/venv-$1
  test -x "$venv/bin/pip" || "$2" -m venv "$venv"
  "$venv/bin/python" -m pip uninstall --quiet --yes blockwork 2>/dev/null
  "$venv/bin/python" -m pip install --quiet --upgrade build/versions-wheel/*.whl "${@:3}" \
    distributed flox 'fsspec[http]' h5netcdf h5py netCDF4 numba pytest pytest-xdist scipy || return
  "$venv/bin/python" -m pip list 2>/dev/null | grep -E '^(dask|xarray|zarr) '
  "$venv/bin/python" -m pytest -q -n "$JOBS" "${tests[@]}"
}

status=0
test_with oldest "$PYTHON" 'xarray==2025.7.*' 'dask[array]==2025.7.*' zarr==3.1.1 || status=1
test_with newest "$NEWEST_PYTHON" xarray 'dask[array]' zarr || status=1
exit $status
