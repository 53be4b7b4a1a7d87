#!/bin/bash
# The audit of docs/audit.md: recorded jobs under random faults, checked against each promise. Needs root.
# Takes the options of trials.py, such as --first 7 --count 1 --keep for one job again.
exec /usr/bin/python3 "$(dirname "$0")/../audit/trials.py" "$@"
