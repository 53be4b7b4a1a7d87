"""A job's outputs: how they are declared, and read back."""
