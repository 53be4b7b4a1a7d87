#!/bin/bash
# Drills on a pool whose machines die, stall, leave and join. Takes the arguments of pool.py.
exec /usr/bin/python3 "$(dirname "$0")/pool.py" "$@"
