#!/bin/bash
# Runs a Blockwork job in a queue where other jobs may take its nodes at any time:
#
#   sbatch --partition scavenger --nodes 64 preemptible.sbatch blockwork census ocean.nc -o catalog.csv
#
#SBATCH --job-name blockwork
#SBATCH --exclusive
#SBATCH --no-kill
# When Slurm preempts the job, all machines get SIGTERM and commit. Slurm then queues this script
# again, under the same job id, and a closed job continues from that commit.
#SBATCH --requeue
#SBATCH --open-mode append

exec blockwork slurm -- "$@"
