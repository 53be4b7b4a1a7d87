# The 3 TB on 256 and on 1,000 machines

## The questions, written before the runs
The sliding census has met at most [256 separate machines](sliding-on-256-machines.md), and its dealer, its writer and its way into a bucket have all changed since.
The targets name 256 and 1,000 machines, and on one host neither a link nor a first packet costs anything.

1. Is the CSV there after 15 s on 256 machines, and how does that compare with version 0.1.0 on the very same machines?
2. Is it there after 15 s on 1,000, and is a Parquet file in a store of several servers there after 8 s?
3. On 1,000, what does it cost if the coordinator, the writer or a twentieth of all machines die, and is the catalog still right?
4. What does each run wait for? Every machine samples its processor and its link twice a second.
