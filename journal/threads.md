# OpenMP, BLAS and numba in forked workers

2027-01-05

## The problem
A program that used OpenMP or parallel numba before `run`, and then in a callback, hung with the status "running".
Workers are forked, and GNU OpenMP waits in the child for the threads that its parent had. Python jobs escaped in simple cases
only because they were held to one thread, and C++ jobs had no limit, so that each worker could take every core.

## The options
[fork_openmp.cpp](../bench/api/fork_openmp.cpp) (60f4b10) runs a region of four threads, forks in each way, and runs it again in the child.
It was run three times on a busy shared host, on the library of GCC 12 and on the older one in the wheel of scikit-learn 1.5.2.
The raw figures are in [`api-costs.txt`](../bench/figures/api-costs.txt).

| option | GCC 12 | the older library | |
| --- | --- | --- | --- |
| fork, as before | hangs | hangs | |
| `omp_pause_resource_all` before the fork | works | hangs | The function came with GCC 9. |
| fork from a new thread | works | works | Callbacks would run on that thread, without the program's thread-local settings. Nodes die with the thread that forked them, and numba's TBB layer prepares only for a fork from the main thread. It was not tried in a job. |
| **pause, or else hide the pool** (a262ea8) | works | works | It adds 0.2 to 8 ms to a launch. Hiding relies on the library keeping its pool in thread-local storage, and is used only for the old versions, which no longer change. |
| start each worker as a new program | not tried | not tried | An interpreter that imports xarray, numba and Blockwork takes 1.3 to 1.9 s of processor time and 144 MB, for each worker and after each failure. Callbacks from a notebook could not be used as they are. |

## The choice
Before it forks, the launcher pauses OpenMP's pool of threads, or hides the pool if the library is too old for that. To hide a
pool, the launcher saves the library's thread-local storage, sets it to what a new thread would find, forks, and puts it back.

## How many threads
Each worker gets the host's cores divided by its workers, and at least one. The launcher sets that limit in every loaded copy of OpenMP, OpenBLAS,
MKL and FlexiBLAS, for both languages, so Python no longer needs threadpoolctl. Numba has a count of its own, which each worker sets.
A variable that the user has set stands. `--check` uses one thread, since its trials have different layouts and would round sums differently.

We timed a parallel sum in one callback, on four cores that other work was also using, at 60f4b10. The table has the wall seconds
of three runs; the processor time was 0.35 to 0.38 s in all.

| numba's layer | one thread (4 workers) | four threads (1 worker) |
| --- | --- | --- |
| omp | 0.36, 0.39, 0.40 | 0.21, 0.22, 0.30 |
| tbb | 0.38, 0.40, 0.44 | 0.16, 0.19, 0.20 |
| workqueue | 0.38, 0.38, 0.66 | 0.19, 0.21, 0.21 |

## Wrong guesses
- The first attempt at hiding did nothing, and scikit-learn hung. For a library that was opened with `dlopen`, the loader reports no
  thread-local storage until `__tls_get_addr` has been called for it.
- The limits were first lifted right after the forks, which [python.md](python.md) had already found to leave OpenBLAS spinning.
  They are lifted when the workers are done, before `finish`.

## Not covered
MKL, FlexiBLAS and LLVM's OpenMP were not tested. Libraries are found by the names of their files, so an OpenMP that is linked
statically is missed. With `OMP_PROC_BIND` set, GNU OpenMP pins the launcher to one core, and we expect the workers to inherit that.
