# The engine against MPI

2027-01-05

`make bench` times each drill beside `reference/drill_mpi.cpp`, and prints its target. The figures so far are on the pages about
[short rounds](all-reduce.md), [hot blocks](placement-any-shape.md) and [commits](commit-cost.md).
