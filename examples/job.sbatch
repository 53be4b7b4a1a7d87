#!/bin/bash
# Runs any Blockwork job on all the nodes of an allocation, from a directory that they share:
#
#   sbatch --nodes 64 job.sbatch blockwork census ocean.nc -o catalog.csv
#   sbatch --nodes 8 job.sbatch python analysis.py
#
#SBATCH --job-name blockwork
#SBATCH --time 30
#SBATCH --exclusive
# Keep the allocation when a node dies.
#SBATCH --no-kill
# Slurm cannot keep it when the node that runs this script dies. It then runs the script again,
# under the same job id, and the job continues from its last commit.
#SBATCH --requeue
#SBATCH --open-mode append
# Commit two minutes before the time limit. `exec` lets the signal reach Blockwork.
#SBATCH --signal B:TERM@120

exec blockwork slurm -- "$@"
