# A third search of missing and changed input

At 5b6c6f27, by a reviewer who wrote none of it. **It found 5 wrong answers, 1 hang and 2 false refusals, counted by cause.** All are fixed. Each page says how its fix was reviewed.

| kind | find |
| --- | --- |
| wrong answer | [A remote store that is gone is copied as land](../bugs/census-copies-a-remote-store-that-is-gone-as-land.md) |
| wrong answer | Old dates [where the engine cannot read](../bugs/input-that-the-engine-cannot-read-gets-the-old-dates.md), [after a rename](../bugs/a-forecast-that-is-renamed-into-place-gets-the-old-dates.md), and [beneath an optimized graph](../bugs/an-optimized-graph-hides-its-input.md) |
| wrong answer, by reading | [A field that is unpacked twice in C++](../bugs/a-field-written-in-cpp-is-unpacked-twice.md) |
| hang | [The check for a replaced file, after a 503](../bugs/the-check-for-a-replaced-file-hangs-after-a-503.md) |
| false refusal | [A store that grows or gains a link during the copy](../bugs/census-refuses-a-store-that-grows-or-gains-a-link.md), and [padded units](../bugs/padded-units-are-refused-as-replaced.md) |

Seven finds of a reviewer of the clients were taken up too. Eight pages tell of them; [delayed tasks](../bugs/files-that-delayed-tasks-read-are-not-watched.md) were fixed later.

Of the reviewer's own, all that were run lay in Python, where a check that did not recognise its input passed it.

**Tried in vain.**
- The engine's own reading: 6 kinds of damage, exchanged folders and links, a rewrite under the old time, and a coordinate's chunk that was away at the opening. Each was refused.
- Old dates beneath `map_blocks`, a tree of Zarr, a deep copy and a zip file, and for dates beside the axis.
- A deadlock of h5netcdf without any fault, on up to 160 remote files.
- Against c3405da, with these fixes: altimetry opened in 21 ways, and four models in 6, each for a census and a mean. No answer or refusal differed.

**Leads.**
- An unchanged, recent file is refused as replaced if its units of time are not UTF-8 and h5netcdf leaves them undecoded; and so is a boolean axis of Zarr 2 with a scale or such units.
- The census may mix blocks that fsspec has cached with those of a new remote file which has the same header and coordinates. That was not run.
- Not tried: several machines, S3, and real NFS.
