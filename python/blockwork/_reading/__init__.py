"""A job's input: how it is read, and how a change of it is noticed."""
