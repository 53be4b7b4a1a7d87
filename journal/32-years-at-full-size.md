# The 32 years at full size

## The questions, written before the runs
[The small copy](spot-run.md) had 368 files, 16 workers and a store of 190 MB/s, all on one host. One host cannot inflate 25 GB/s, nor hold 512 workers' windows.

1. What can one server send, and one machine of 8 cores receive, through these machines' tunnels? That decides how many servers and levels the run can have. Three machines answer it.
2. Do the scripts work on separate machines, and does a machine of 16 GB keep up with days of 50 levels? Eight machines and two servers answer it.
3. With all 11,688 files on 64 machines, through all losses, is the census within 1.25 times its floor and 1.1 times its bytes? What do the start, the commits, the lasting copy and
   the publishing of some hundred million rows cost at that size, and is every row right?
