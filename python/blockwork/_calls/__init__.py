"""The calls of the analysis library, each of which is a whole job."""
