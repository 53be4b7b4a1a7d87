"""All that decides a job's answer, and whether the job is closed."""
