# One wheel, with every library inside

2027-01-05

## The problem, and how we knew

Analysts have no root, and their clusters seldom run Debian. `pip install .` compiled for minutes against packages that only root can
install. On RHEL 8 it could not have worked even then, since the source used calls and constants that came after its glibc 2.28 (8b71a8c).

We wanted one file that installs in under a minute wherever there is Python 3.11 or later. It must live in one process with the netCDF4 and
h5py wheels, each of which has an HDF5 of its own. We had no containers, and only Debian's packages and PyPI to build it from.
Of the options below, only the chosen ones were built, unless a figure or an error is given.

## How to compile for an old glibc

| option | |
| --- | --- |
| The official manylinux image | This is the usual way, but it needs containers, so we could not have run it. |
| Build on Debian 12, and let `auditwheel` choose the tag | It would need glibc 2.34 or later, which leaves out RHEL 8. |
| Build inside Debian 10, which has glibc 2.28 | It has left the mirrors. Debian 11 has not, but has glibc 2.31, and its GCC 10 is too old for us. |
| Zig's compiler from PyPI, which can target any glibc | It brings Clang and libc++, so users would run kernels from another compiler than the one that we test and tune with. |
| **Our GCC 12, with Debian 11's headers and stubs of its libraries** | chosen |

[`stub_library.py`](../tools/manylinux/stub_library.py) copies from a library only the symbols that it had at glibc 2.28, or at GCC 7 for the
C++ runtime. So the linker picks the old version of each, and a call to a newer function fails to link. What the old C++ runtime lacks, such as
`std::filesystem`, is linked statically, as Red Hat's `gcc-toolset` does. Exceptions still go through the process's one shared runtime.
`auditwheel` and `abi3audit` then check the result against their own lists.

**The wheel is built for glibc 2.28, and the oldest on which it has run is 2.31.** We did not aim lower than 2.28, since we could not have
tested it, and the current wheels of NumPy need about as much.

## How to carry the libraries

| option | |
| --- | --- |
| Copy Debian's shared libraries in, as `make bundle` does | They need Debian 12's glibc. The ordinary command loads more than 50, most of them for features of NetCDF and curl that we never use. |
| Use the HDF5 and NetCDF of the netCDF4 wheel | Their file names change with each release, and the command would depend on Python. |
| **Compile 19 libraries from Debian's sources, link them statically, and hide their symbols** | chosen |

They are the versions that the tests run with, and apt checks their signatures. The engine exports no symbol of theirs, so the three HDF5s
of one process never meet. The price is that a security fix in OpenSSL reaches users only with a new wheel, and that the engine and the command each
hold a copy: 17 MB each, and 14 MB in all once compressed.

## One wheel for all versions of Python

nanobind's own stable ABI starts at Python 3.12, and Debian 12 has 3.11. We could have built two wheels, or dropped 3.11. Instead the engine
uses nanobind's split mode, in which the part that depends on Python's version comes from the small package `nanobind-backend`. That is one more
dependency, which must have a wheel for the user's Python. An ordinary `pip install .` builds the same way, so `make test` covers it.

## Measured

These are processor seconds, as the median and the worst of nine alternating runs, or seven for Python, on a busy shared host. The source was 66aeccc with
the wheel's build added. The catalogs were equal to the byte. [`wheel_runs.txt`](../bench/wheel_runs.txt) has every run.

| | wheel | ordinary build | ratio |
| --- | --- | --- | --- |
| census of 537 MB, deflated | 1.39 (1.69) | 1.36 (1.72) | 1.02 |
| the same, Zstandard | 0.84 (0.98) | 0.85 (1.18) | 0.99 |
| the same, uncompressed | 0.42 (0.46) | 0.45 (0.47) | 0.93 |
| a drill with encrypted traffic and commits | 4.88 (5.25) | 5.00 (5.36) | 0.98 |
| 409,600 empty Python callbacks with ghost swaps, beside a build without the stable ABI | 5.32 (5.70) | 5.10 (5.76) | 1.04 |

All of these differences are within the noise: an earlier set of seven runs gave 0.91 for the first row and 1.05 for the third. The wheel's command
starts in 3 ms and the ordinary one in 12, since it loads fewer libraries.

On the same host, installing the wheel with `[xarray]` into a new environment took 17 s, downloads included. The first `make wheel` took 10 minutes
with 12 jobs, and 25 minutes of processor time. All 859 tests of `tests/python` passed with the wheel installed. `make test-wheel` has the
tests in roots with only Python, and is too slow for `make test`. So that a new call does not go unnoticed until then,
[`check_portability.py`](../tools/check_portability.py) looks through the ordinary build's objects in under a second.

## What was tested

| | |
| --- | --- |
| the wheel, as an ordinary user, on Debian 11 and 13 | The census of NetCDF 4, Zarr 2 and Zarr 3 through a killed machine; three orders of import beside netCDF4 and h5py; Slurm 20.11 on Debian 11. |
| an old kernel | We had no Linux 4.18, so [a seccomp filter](../tests/installing/old_kernel.py) refuses the calls, advice and socket options that came later. |
| the wheel's command in place of the ordinary one, at 2b2ecf3 | 236 of the 237 tests of the census, its input and security passed, etcd under TLS among them. The other injects its fault by preloading a function of OpenSSL, which static linking prevents. |
| `make demo` and `make check` on a Debian 12 with only make and sudo | Both passed, and the packages of `make test` installed. We did not run the whole of `make test` there. |
| the guide to building without root | It passed with GCC 12 and CMake from PyPI. The lines for conda are untried. |

## Wrong guesses

- We meant to promise GCC 11, which RHEL 9 has. It cannot dispatch on `arch=x86-64-v3`, so the guide says 12, and CMake refuses an older one by name.
- Our first HDF5 had the default settings, and so was not thread-safe, though Debian's is. The wheel would have differed from the tested build
  in a way that no quick test shows.

## Later: conda, and pip from a git URL
2027-01-08. We ran the guide's lines for conda for the first time, with micromamba and a `git+file://` URL, outside the checkout. We had guessed that they would work, and they did not compile.

| from conda-forge | what failed | the fix |
| --- | --- | --- |
| fmt 12.2 | `fmt::join` has moved to `ranges.h`, which 42 files lacked, and `fmt::localtime` is gone | include it; call `localtime_r` |
| GCC 15.3 | two files had got `<string>` or `<cstdint>` by chance | include them |
| HDF5 2.2 | `H5Dread_chunk` has one more argument | ask for its first version |
| Highway 1.4 | it has new targets, for which our kernels built a table of a million entries | name the targets that we use, and not those that we do not |

We could have pinned older libraries in the guide, but an analyst's environment shares them with other packages.
With the fixes, the catalogs of a synthetic census through a death, and of a NetCDF file, had the bytes of the Debian build's. The quick start and the README's example ran,
and `test_census.py`, `test_census_input.py` and `test_datasets.py` passed. No test repeats this build, and its speed was not measured.
