# Private files on shared machines

2027-01-05

## The problem
A reviewer with an ordinary account on the same host could read every saved state, the ledger and the logs, since they followed
the umask. Under umask 002 he could write what Python would unpickle. He could open the job's lock, and block a resume with a read
lock. And by making the job's directory first, as anyone can in `/tmp`, he had `blockwork resume` run his command as the victim.
All four are fixed in 370d710. Nothing here was timed; the choices rest on argument.

## Making files private
| option | verdict |
| --- | --- |
| set the umask in the launcher | the output and the files that callbacks write would become private too |
| make only the top directory private | `--dir .` would close someone's home, and `--ledger` and `--logs` lie elsewhere |
| **make private the default of the calls that create files** | code that is written later is safe unless it asks otherwise. The output asks for `Readers::by_umask` |

A directory that the user names is also made private if it is empty. If not, it may hold more than the job, and keeps its mode.

## Which directories are refused
One that another account owns or can write to, or that is reached by a link that another account made. `resume` also checks
`job.json` through the descriptor that it reads, so the file cannot be swapped after the check.

- Write access for a group counts, even if the group has one member. Membership cannot be listed reliably on a cluster, and an
  access list hides behind the same bit. The price is that `mkdir` under umask 002 makes a directory that is refused. The message
  gives the remedy.
- Folders above the job's are not checked. A project's folder usually belongs to its leader and is writable by the group, and the
  default directory is made there. The job therefore [holds its directory open](bugs/colleague-runs-code-through-the-default-job-directory.md). Under Slurm the
  parent of the stores is the job's own, so it is checked.

## Sharing status with a group
Every process that writes a log or a record must know whether the job is shared, `blockwork restart` included. We considered a
setting that is passed to each, and chose to let the folder say it: a shared one has mode 3750, which nobody sets by accident, and
a file that status needs gets its permissions from its folder. So sharing is decided when a job first starts.

Status tells that a launcher is running by its lock, but whoever can open a file can lock it. So the lock stays private, and the
launcher of a shared job also holds a *read* lock on a second file. A colleague can take that lock too, which blocks nobody, and
can mislead only the group's own status.

## Wrong guesses
The ledger's directory was at first checked only when the job was launched. But a program reads and writes the ledger's registers
before that, so `blockwork node` now checks it before it starts the program. The first version reserved the name of that second
file, and then refused every shared job for finding it there. The group also cannot be given the key to etcd, which would let it
write, so there its status is only the launcher's last copy of the record.
