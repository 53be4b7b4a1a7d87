# Checking a depth at the cost of a block's surface

2027-01-08

## The problem
Every block of `map_overlap` computed itself again as a smaller and as a larger block, and read the cells for each anew. If the two differed in a last bit, as a running sum does, four more calls
judged the rounding. A low-pass filter then took more processor time than with Dask.

## The options
| option | verdict |
| --- | --- |
| Check only some blocks | A depth may be too small in only one block, and a test has such a case. |
| Neighbors exchange the rim that both have computed | It needs a round, and a state from one window to the next. Each block would also have to compute cells beyond its own. |
| **Each block computes its rims as thin blocks of their own** | Chosen. No block waits for another, and a function of a fixed shape still gets that shape. |

- Along an axis with a halo, a rim is the two layers on either side of the block's edge. The block reads one more layer at once, so the rims need no reading.
- Along an axis of depth 0, that layer would lie in a chunk that nothing else in the block needs. So one layer from the middle of the block is computed alone.
- A block of one map is all surface. Its rim is cut to a strip of about a sixteenth of its cells, along another axis whose depth is stated. Each block takes another strip.
- A rim only raises a suspicion. If it differs, or the function fails on it, the earlier check decides. So a rim cannot refuse a call by itself.
- The trial with a made-up gap is run only once a block's first, middle and last layers have different gaps. Land never sets it off along time.

## The figures
These are user seconds on 320 MB of daily maps with four workers, from single runs on a busy host. Differences below about half a second are noise.

| function | before (aafc4a3b) | with rims | with no check |
| --- | --- | --- | --- |
| a gradient, depth 1 | 8.6 | 2.9 | 3.0 |
| a box filter, depth 4 | 7.3 | 3.0 | 2.4 |
| a running mean of 31 days | 9.0 | 4.9 | 4.2 |
| a Butterworth filter of whole series | 11.2 | 5.4 | 4.2 |

## What went wrong
- With only the middle layer, `interpolate_na` across a short gap at a block's end passed. The larger block had been what caught it. Now an axis is also a suspect if the function fills a made-up gap and the block has real ones.
- `polyfit` differs in its last bits on a rim, so each rim took five calls and not one. A rim that agrees to the last bit of a float32, or to 2^-40 in doubles, now passes at once.
- A block of one map whose other axes must stay whole, as for gcm-filters, still costs three maps. So such blocks are now given several maps if memory allows.

The guard is weaker than it was in one way. Along an axis of depth 0 it sees one layer of each block, so it can miss a function that looks along that axis only at a rare value.

## A tolerance
`tolerance` is absolute, in the units of the result. A relative one would mean little for density, which varies by 1e-4 of itself.
