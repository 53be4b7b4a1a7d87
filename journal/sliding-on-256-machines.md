# The sliding census on 256 separate machines

## The question, written before the run
One host of 32 cores cannot show what the 3 TB census now waits for once its analysis takes only seconds. The dealer, the seams and the
stripes have met 256 machines only in the simulator and in namespaces, where a link costs no processor time and the writer has many cores.

1. Is the analysis within 1.3 times the useful work, on machines that differ in speed and use their one core for the network too?
2. Does a writer with one core keep up, and how far is the catalog from 15 s?
3. Do the deaths of the coordinator and of the writer cost more than that of any other machine?

256 machines are the fewest on which the writer, and not the analysis, should be the limit, and both targets name that size.
