# Review: can a newcomer find and follow the code?

2027-01-05

The code had just been reshaped and its words changed, for the engineer who takes over. To test that, a reviewer who had seen none of
it read only [the architecture page](../../docs/architecture.md), at a74e141, and later the [glossary](../../docs/glossary.md).

## Five changes
The reviewer chose five changes that the page's table did not list, wrote down where each belonged, and then looked at the code.

| change | the guess | the code | found? |
| --- | --- | --- | --- |
| Put the second replica in another rack. | `ReplicaPlanner` | `ReplicaPlanner::request_replica` | Yes. |
| Show a new figure in a notebook's progress bar. | `src/launcher/` and `python/blockwork/` | `progress_display.hpp` and `_notebook.py` | Yes, as far as the folders. |
| Swap ghost cells across a tripolar grid's fold. | `src/layout/` and `libs/algorithms/` | `links.cpp`, `ghosts.cpp` and `halo.cpp`, and also the census's own swap | In part. The page never mentioned ghost cells, and the census's swap would have been missed. |
| Mask the values outside a variable's `valid_range`. | `libs/io/stored_array.hpp` or `formats/` | `libs/io/file_index.cpp` and `encoding.cpp` | No. |
| Let the default `--memory` respect another kind of container. | `src/runtime/machine/` | `src/runtime/memory.cpp` and `src/launcher/resources.cpp` | No. |

The page was good for the protocol, and thin for the data and the host. Its table now answers the last four.

## Ten passages, and ten more
A script drew five comments of two lines or more, and five paragraphs of this journal. With seed 16, three of the ten could not be explained.

| passage | what was wrong | what changed |
| --- | --- | --- |
| `PiecePlace` in `output_log.hpp` | A mechanical rename had turned "Pieces" into "ResultChunks", which are something else. | The word is back. A search for the same fault found only four names of unused parameters in tests. |
| `WorkerLoad` in `load_meter.hpp` | It spoke of "its blocks' minima" without saying of what. | It says that a block's cost is its minimum over several iterations. |
| A paragraph of [coordinator-policies](../coordinator-policies.md) | "Out of room" and "paused for room" were explained nowhere. | It says that memory is short and the disk is full, and gives both waits. |

After the fixes, seed 17 drew ten more. Nine were explained rightly. One referred to "the sketch", which the journal's index defines as the
first design, although a later sketch was meant. That page now says which. One comment happened to be drawn both times.

## Three folders that nobody had read for their language
The reviewer read every comment in `libs/algorithms/`, `libs/io/cache/` and the census's kernels, which is about 900 lines, and rewrote about 90 comments.
Most had one of two faults.

- **Words were used before they were defined.** Labelling has runs, components, regions, ports, exits and entries. In the cache a chunk is stored or
  ready, and has a demand. In a merge tree a component is born and dies. `components/settings.hpp`, `chunk_reader.hpp` and `merge_tree/graph.hpp` now define these.
- **A comment gave a reason, and left out what it was the reason for.** "A range of a chunk is read by itself" stood above a constant, without saying
  that the constant is the least saving for which a range is worth reading. Such comments now begin with what the thing is or does.
