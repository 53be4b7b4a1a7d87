#!/bin/bash
# A pool for a notebook: sbatch pool.sbatch DIR. See docs/pool.md.
#SBATCH --job-name=pool --nodes=4 --exclusive --time=4:00:00
# The allocation must outlive a node that dies.
#SBATCH --no-kill

exec blockwork pool --dir "$@"
