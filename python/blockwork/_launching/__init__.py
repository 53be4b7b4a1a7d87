"""Where a job runs and is shown: run options, machines and notebooks."""
