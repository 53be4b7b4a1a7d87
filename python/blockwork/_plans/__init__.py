"""A job, its grid of blocks, and the steps of its plan."""
