# Particles change blocks between the stages of a step

2027-01-05

## The problem
`bw.advect` carries particles through a flow by fourth-order Runge-Kutta. A step evaluates the velocity at four places, and those may lie
beyond the block that holds the particle. The flow may be far larger than memory.

## The options
These were decided by argument. Only the last was built, so there are no figures.

| option | |
| --- | --- |
| Divide the particles, and let each block read whatever its own pass through | After some days of stirring, every block reads the whole flow |
| Divide the flow, give each block a halo, and hand particles over between steps | The halo must be as wide as the longest step. A fast particle either fails the job or is quietly wrong |
| **Divide the flow, and hand a particle over between the stages of a step** | A step of any length is exact, and a halo of four cells only saves rounds |

A particle carries the sum of its stages so far. A block evaluates a stage if it has the four cells around that place, and otherwise sends the
particle one block closer to their owner. Every stage is computed from the same numbers wherever it runs, so no bit of a position depends on
the blocks. The tests compare one block with 65,536.

Time goes by in batches of a few snapshots, in an ordinary loop. Windows would not do, since they go only forward and an FTLE is often
computed backward. One snapshot is read twice at the end of each batch.

## What is left
- The blocks are balanced by area, and not by particles. A cloud of particles in one corner keeps few workers busy.
- Every block reads its part of the flow, even if no particle is near it.
- Grids with two-dimensional coordinates, and vertical motion, are refused.
