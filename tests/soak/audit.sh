#!/bin/bash
# The audit of docs/audit.md: recorded jobs under random faults, checked against each promise. Needs root.
# With options, such as --first 7 --count 1 --keep for one job again, it runs only trials.py.
set -e
audit=$(dirname "$0")/../audit
[ $# -gt 0 ] || BLOCKWORK_TIMED=1 /usr/bin/python3 -m pytest -q "$audit/../cluster/test_limits.py"
/usr/bin/python3 "$audit/trials.py" "$@"
[ $# -gt 0 ] || /usr/bin/python3 "$audit/local_series.py"
