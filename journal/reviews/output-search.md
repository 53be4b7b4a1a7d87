# A second search for wrong answers and lost data in outputs

2027-01-05

A reviewer who had written none of it searched bf9e3e7 and its successor through the public interface, after [publishing](../publishing.md) had been redesigned.
Nothing was fixed until the search was over. The eight reproducers of the earlier trials all ended with status 0.

## What was tried
| cases | what |
| --- | --- |
| 86 | The census: paths that clash, nest or lie in an input; links; outputs that were edited, renamed, protected or made by 8436f47; resumes after damage; three jobs to one path |
| 116 | Python: lazy results; an input as the output, by ten routes; fill values, packing, coordinates and table values, as xarray reads them back |
| 27 | An object store: the same rules, kills while staging and publishing, two jobs at once |
| 36 | Three nodes with shared and unshared folders, killed, stopped or robbed of staged files while the output was being written, and then resumed |
| 32 | Scripts of several jobs, killed between them and resumed, on one machine and on two |
| 10 | Two accounts in a folder with the sticky bit, protected outputs, and a file removed from a draft |

No kill, stop or resume of a single job gave a wrong output or left anything on a living machine (but see the last item below), and every damaged piece was noticed. The host had a load of about 100 on 32 cores throughout.

## What was found
| | kind | seen |
| --- | --- | --- |
| 1 | wrong answer | A lazy Zarr result showed the next job's cells once its path was used again, so `maximum - minimum` was 0. Once its store was deleted, it was all NaN. |
| 2 | wrong answer | On separate machines, a resumed script that used one `output` in a loop read the latest file as every earlier call's result: [2, 2, 3] for [1, 2, 3]. |
| 3 | wrong answer | `resume` ended well and kept a Zarr store that had lost chunks or whole variables, in a folder and in a bucket. Only the root's metadata was compared. |
| 4 | wrong answer | A chunk that vanished from the writer's draft was not missed, unless it had been staged. Bytes that were overwritten in a draft were published. |
| 5 | wrong answer | A `_FillValue` that the type cannot hold masked other cells (2.5 masked 2, and 0 made every boolean true), or gave a Zarr store that xarray cannot open (NaN or -999 for `uint8`). |
| 6 | lost data | Variables and files that the user had added to a Zarr output were deleted by the next run, in a folder and in a bucket. |
| 7 | lost data | So were a variable added to a NetCDF output, and notes appended to a CSV. |
| 8 | lost data | So was a file that xarray had derived from an output, and that had the same name in another folder. |
| 9 | lost data | An output that the user had write-protected was replaced. A protected Zarr store failed the job, but only at its end. |
| 10 | lost data | `bw.census` of a sliced Dataset replaced that Dataset's file with its labels, if a job had written it. Its outputs named a temporary copy as their input. |
| 11 | lost data | An input that was read over HTTP was replaced by an output with the same object's `s3://` name. |
| 12 | lost data | With `-o e.zarr --labels e.zarr/l.nc`, the labels were missing after a run with status 0. |
| 13 | other account | A link that another account had planted as the output's *folder* was followed, where `fs.protected_symlinks` is off. |
| 14 | hang | With `-o e.zarr/c.csv --labels e.zarr`, the job never ended: publishing the store took away the catalog's staging area, which looks like being fenced. |
| 15 | cannot finish | A script that uses an output's path again in a later job may not be resumable. On one machine, the resume may first write the earlier job's NetCDF file over the later one's. |
| 16 | leftovers | `s3://bucket//c.zarr` left its whole staging area. |
| 17 | refused | NetCDF and Zarr outputs and maps of 8436f47 have no mark, and are no longer replaced. |
| 18 | refused | Two outputs that were one file behind a dangling link, or an output inside an input's variable, failed only once the job had run, and with a misleading reason. |

That is **18: five wrong answers, seven losses of data, one opening for another account, two jobs that hang or cannot finish, one case of leftovers and two of poor refusals.**
Not counted, since the documents say so: a user's CSV with exactly the job's header is replaced; of jobs that write one path at once, the last wins; and `synth` and `report` replace any file.

## What was done
| | remedy |
| --- | --- |
| 1 | A result reads through a store that knows which version it was opened on, and that takes no absent chunk for fill values. In a bucket it knows only of the same program's later calls. |
| 2 | A library call that was not given its result on this machine compares the file with the job's stamp, and fails if they differ. |
| 3 | A store's stamp covers the times of its variables' folders, or in a bucket the ETag of every object. |
| 4 | Before it publishes a store, the writer looks at every file, and checks the hash of any whose size or time has changed. |
| 5 | Such a fill value fails the job. A NaN among integers, which comes with copied attributes, is left out. |
| 6, 7 | A store's mark has a hash of its variables' names, and a file is labelled with its size. What differs is refused. |
| 9, 13, 16 | Refused before the job starts. |
| 10, 11 | The Dataset's files are passed on as the census's inputs, and a bucket knows its objects' web addresses. |
| 12, 14, 18 | No output may lie in a Zarr store, and the census compares its paths behind links. |

A nineteenth was seen when the trials on three nodes were repeated: a machine that died while it drew the census's map left that file's staging area behind. A second pass then took up what had been left.

| | remedy |
| --- | --- |
| 2, 15 | Each job after a program's first notes what it has published. A resume fails at an earlier job whose path holds such a file, before that job writes or returns anything, and names `--from-start`. This also stops scripts that only overwrite the file, since the engine cannot tell who reads it. |
| 4 | The writer of a CSV or a NetCDF file has inotify report anybody else who closes the draft after opening it for writing, and compares its inode. We decided against times: the writer's own threads change them all the while, and on NFS each look would flush the file. |
| 7, 8 in a bucket | A file without the metadata that a job gives it is refused. Editing an object means sending it again, which drops that. |
| 19 | The map is drawn into a file without a name, and only then is its staging area made. |

That left parts of 2, 4, 6, 7, 8, 15 and 19 open. A third pass [replaced the marks, labels, notes and the watch](../seals.md).

| | remedy |
| --- | --- |
| 6, 7, 8 | An output is sealed by a checksum in its modification time. Any edit or derivation breaks that, in every format and without extended attributes. |
| 4 | The draft of a CSV or a NetCDF file has no name until it is finished. On NFS it is read-only. |
| 2, 15 | A published job's outputs are checked against the ledger before a resume writes them again or goes past them. That covers every spelling, a death after the rename, `bw.census`, maps and small reductions. |
| 19 | The next writer of a path removes the staging area that a death in a map or a small reduction has left. |
| | The user's own link under an output's name is refused too. |

## What is left
[The guide](../../docs/output.md#what-an-output-may-replace) states all of these.

These can still lose data or give a wrong answer:
- **4, on purpose.** The owner or root can write to a draft through `/proc`, by overriding its mode on NFS, or in the instant before it is sealed. Only reading the whole output back would show that.
- **6 and 7, by forging the seal or by chance.** An edit is not seen if it keeps the size and the old time is put back, if a single object is sent again with its old metadata, or once in a million times.
  Where times are whole seconds, nor is an edit of a Zarr chunk that keeps its size, within the second in which it was written.
- **2, in the script's own code.** A machine that stalls between a job and the script's own `open` of its output may read a later job's file. And a holder that stalls inside `finish` may write a map or a small reduction over a later job's.

These only refuse, or leave a folder:
- **15.** A script that uses a path twice needs `resume --from-start`, since the earlier file is gone.
- **17.** Outputs of earlier builds have no seal, and nor has a copy with new times. They must be removed by hand.
- **19.** A staging area stays until its job is resumed or, for a map or a small reduction in a folder, until any job writes that path.
