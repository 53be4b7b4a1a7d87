#!/bin/bash
# Other programs open what `blockwork tracks` writes. Each is installed from PyPI in an environment of its own.
# py-eddy-tracker pins a NumPy that needs Python 3.10, which OLD_PYTHON names. PET_PYTHON and CF_PYTHON name
# interpreters that have the readers already. cfdm needs UDUNITS (Debian's libudunits2-0).
set -eu
here=$(cd "$(dirname "$0")" && pwd)
blockwork=${BLOCKWORK:-$here/../../build/bin/blockwork}
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"
if [ -z "${PET_PYTHON:-}" ]; then
  PYENV_VERSION=3.10 "${OLD_PYTHON:-python3.10}" -m venv pet || { echo "set OLD_PYTHON to a Python 3.10" >&2; exit 1; }
  pet/bin/pip install --quiet pyeddytracker==3.6.1 'matplotlib<3.8' 'setuptools<80' 'zarr<3'
fi
if [ -z "${CF_PYTHON:-}" ]; then
  /usr/bin/python3 -m venv cf
  cf/bin/pip install --quiet 'cfdm<1.13' clouddrift  # 1.13 downloads CF's standard names as it reads
fi
PYTHONPATH=$here/../cluster /usr/bin/python3 -c '
from oceans import swirls
ocean = swirls((40, 1, 60, 120))
ocean.u[7] = float("nan")
ocean.write("ocean.nc")'
for ending in csv parquet nc zarr; do
  "$blockwork" census ocean.nc -o eddies.$ending --links links.$ending --gap 2
  for format in cf py-eddy-tracker; do
    "$blockwork" tracks eddies.$ending --links links.$ending --format $format -o $format-$ending.nc
  done
done
MPLBACKEND=agg "${PET_PYTHON:-pet/bin/python}" "$here/track_readers.py" py-eddy-tracker-*.nc
"${CF_PYTHON:-cf/bin/python}" "$here/track_readers.py" cf-*.nc
