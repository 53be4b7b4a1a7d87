# The time that `make test` takes

2027-01-05

## The problem, and how we knew
`make test` took 1,699 s on a fresh machine of 32 cores, packages included, and may take 25 minutes. Its stages ran one after another, and most left most cores idle.
No check, seed, workload or limit was to be dropped.

These figures are from a busy shared host (load 25 to 85), one run each, at about c3405dae. Those for compiling and linting are estimates: we timed every 24th file, without ccache.

| stage | processor seconds | what it waited for |
| --- | --- | --- |
| compiling: release; address sanitizer; thread sanitizer | about 2,800; 3,400; 1,600 | the processor |
| clang-tidy | about 2,200 | the processor |
| compiling for pip | not timed | It compiled the whole tree again. pip calls the compiler `x86_64-linux-gnu-g++` and CMake calls it `c++`, and ccache hashes that name. |
| ctest under the address sanitizer | not timed | One story took 301 s of the stage's 320 s, and the next longest 165 s. |
| ctest in the release build | not timed | One story took 96 s of the stage's 102 s. |
| the tests on real processes | 2,900 | Their durations add up to 4,400 s, which 17 workers shared. The longest took 61 s. |
| the Python tests | 2,600 | Their durations add up to 4,000 s, and one took 288 s. |

So a test of pytest uses about two thirds of a core, and 17 of them left two thirds of the machine idle for ten minutes.

## The options
| option | verdict |
| --- | --- |
| Make the simulator quicker. | Not done. Profiles of three long stories were flat, with no function above 9%. They are long because they simulate much. |
| Run all stages at once. | Not built. Tests with real timeouts would be starved, and so would the fuzzers, which run for a fixed time. |
| Compile and simulate first, side by side, and then run the other tests. | Not built. It is safe, but the machine would still be mostly idle during the second half. |
| **Run the stages that mind the clock one at a time, and the others beside them under `SCHED_IDLE`.** | Chosen. [One script](../tools/test_all.sh) has the whole arrangement. |
| One build for both the fuzzers and the address sanitizer. | Not built. The fuzzers' counting of branches would slow every story. |
| Precompiled headers. | Not tried. They hide missing includes, and ccache needs to be told to trust them. The sanitizers already used `-O1`. |

## The choice
- Compiling, linting and simulating get only cores that would be idle. With fewer than 16 cores there are none, and a story could wait past its limit, so the stages run in turn as before.
- pip is given CMake's name for the compiler. Of its 389 files, 329 then have the very command of the release build. The others are the bindings, or differ in a folder of includes.
- The two longest stories under the sanitizer were loops, over ten seeds and over two victims. Each turn is now a case of its own, and ctest starts the long stories first.
- pytest has 22 workers on 32 cores, and still 2 on 2. Each takes one test at a time, the longest first. It used to take a run of neighboring tests, which could all be long.

## What is left
- [The results](results.md#the-code) have the time of a whole run. We changed the schedule by the figures above, and did not time the changes one by one.
- With the builds made, the whole run took 493 s on an idle host. With the sanitizers' and Python's builds still to make, and other work on the host, it took 868 s. Neither run installed packages.

## What the first whole run found
Mixing the tests put new neighbors into one process, and one test then inflated each chunk ten times. A file of the script had been closed between the listing of inherited files and the fork, the chunk cache's
spill file had taken its number, and each worker reopened that read-only. The answer was right, but nothing could be spilled. A worker now reopens only a descriptor that is still the same file, and is not the engine's.
