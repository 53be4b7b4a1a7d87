#!/bin/bash
# Random model grids, options and decompositions against the reference.
exec /usr/bin/python3 "$(dirname "$0")/model_grids.py" 0 400
