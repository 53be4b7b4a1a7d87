#!/bin/bash
# Jobs whose setting is edited while their machines fail: no answer may mix two settings.
# Needs `make everything venv`. Takes the options of launches.py, such as --first 7 --count 1.
exec /usr/bin/python3 "$(dirname "$0")/launches.py" "$@"
