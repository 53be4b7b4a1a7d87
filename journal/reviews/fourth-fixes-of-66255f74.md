# The fourth fixes of 66255f74

9 January 2027. Eight more independent checks, each by a model that wrote none of the code, ran on one overloaded host.

| check | commit | finds |
| --- | --- | --- |
| The recorded requests against all promises | 414b292c | none. See [the audit](../../docs/audit.md) |
| The census and its outputs | 414b292c | 13 |
| Python's calls and pools | 414b292c | 9 |
| The core and the operator's tools | 414b292c | 7 |
| The fixes to the census and encodings | 66cea6f3 | 6, of which 3 were made by the fixes |
| Those to appends and the library | 66cea6f3 | 4, of which 3 were |
| Those to pools and fingerprints | 66cea6f3 | 11, of which 7 were |
| Those to the engine | 66cea6f3 | 5, of which 4 were |

The repairs after 66cea6f3 have had no new check. Two fixes were undone: b8806ce1, which sent a pool the state of modules, and b1946a12, which let a job for one machine commit on another.

Two lesser finds have no page or test. While a job waits for room for its lasting copy, status counts down to a redo and advises `restart`, and a third `restart` deletes the sound copy (4232ab3d).
A job that fails everywhere beside a full disk stays paused, where it used to fail (a7fc320b).

`test_encodings_at_random.py` passed the 1,500 seeds from 800,000 at 414b292c. `test_against_xarray.py` passed the 600 from 700,000.

## Seeds of the simulator

| commit | offset | seeds | failures |
| --- | --- | --- | --- |
| 414b292c | 15,900,000 | 200,000 | 35953402182 and 90015900884, fixed; 49015905971, a checker |
| with those fixes | 17,000,000 | 160,000 | 35954502618 and 45017006104, checkers |
| likewise | 18,100,000 | 16,000 | none |
| a7fc320b | 19,200,000 | 200,000 | 81707927, fixed. Six more timed out while the run was suspended |
| d366b3ef | 20,300,000 | 128,000 | 45957800464, fixed |
| 0b87ef28 | 21,400,000 | 200,000 | 5, all open: 75021407892, 85021407892, 83907994, 521404397 and 25021404024 |

## The tests that changed

The checkers `notices.cpp`, `lineages.cpp` and `replicas.cpp` each gained an excuse (cea2ac9a). A second reader found the first two too wide, and had no objection once 0b87ef28 had narrowed them. It also found d505b7fd at least as strict.
Nobody else has read the changes to `hung_for` and to the planted bug `lasting-never-retrieve`.

`test_t_is_labelled_although_its_file_has_u_and_v` now expects a refusal and its remedy, where it expected none. `test_nor_a_call_before_the_first_append` expects the refusal at the append, so a script may print a wrong number before it exits with 2.
