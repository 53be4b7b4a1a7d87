#!/bin/bash
# Fleets that turn over at the worst moments, with outputs that show whether two histories have met. It takes 10 minutes.
cd "$(dirname "$0")/../.." || exit 2
[ -x build/venv/bin/python ] || make venv || exit 2
exec build/venv/bin/python -m pytest -q -n 6 tests/soak/fleets "$@"
