#!/bin/bash
# Records jobs under faults, and checks the records against docs/promise-list.md. See promises/README.md. Needs root.
root=$(cd "$(dirname "$0")/../.." && pwd)
export PYTHONDONTWRITEBYTECODE=1 OPENBLAS_NUM_THREADS=1
[ -x "$root/build/venv/bin/python" ] || make -C "$root" venv || exit 2
[ $# -gt 0 ] || set -- --seconds 900
exec "$root/build/venv/bin/python" "$root/tests/soak/promises/campaign.py" "$@"
