"""The eddy census."""
