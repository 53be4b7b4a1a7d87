# The roofline of the one writer

2027-01-08

## The questions, written before the runs
[On 256 machines](sliding-on-256-machines.md) the writer's one core has 12 s of work for 5.7 GB. One host cannot say where they go, since there a link costs no processor time
and the disk's work is done on other cores. About 20 virtual machines of one core are the fewest that have stripes and make rows faster than one can write them.

1. What do the link, a direct write and a direct read each cost that core, and which of them leave it free for other work?
2. How far is the writer from the sum of those, and what is the rest?
3. In a second run on as many: what do the changes gain together, and which size of write, number of threads and way of joining suits that machine?
