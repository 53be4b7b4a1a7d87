# Publishing is part of the protocol

2027-01-05

## The problem
Outside trials of 8436f47 found nothing wrong with the replicated log in 346 runs with 1,263 faults. They found four defects in what came after it, which no simulator covered.

| seen | cause |
| --- | --- |
| Under Slurm, 24 of 83 resumes ended well with a Zarr store that had none of its 4,096 chunks. | Both holders wrote at once, and one deleted the other's store in place while that was being renamed. |
| After `resume --from-start`, a missing chunk left the previous run's store, with status 0. | The writer guessed from the file system that the job had been published. |
| After one death, an output that fitted its disk could never be finished. | Nobody was responsible for removing pieces that no log named. |
| A launcher that had stalled wrote an earlier job's file again, and the script's next job failed. | The ledger said only who *had* written, and nothing stopped a writer afterwards. |

[We had reasoned](output.md) that two writers of the same bytes could do each other no harm. But the same bytes are wrong once a later job has read or replaced the file, and writers also delete.

## The options
We chose among these by reasoning. Only the first and the last were built.

| option | verdict |
| --- | --- |
| Ask the ledger just before the rename. | The quick repair (52cba03). It is safe only because the other holder's cleanup happens to remove the temporary file. |
| Claim a number in the ledger, and then make a folder with that number. | Unsafe. A writer may stall between the two, and its successor then finds nothing to fence. The folder is also needed long before the job ends. The planted bug `publishing-from-an-attempt-begun-after-its-claim` shows it. |
| Keep the claims in the ledger's record. | It works, but rewrites a record of 190 KB twice at 1,000 machines, and leaves the launcher's other takeovers as separate mechanisms. |
| **Begin an attempt, then claim in [a chain of registers](one-lease.md), then fence all other attempts.** | Chosen. |

## The rules
1. **An attempt exists before its claim, and its name is never used again.** So a later claimant's listing of the staging area has it.
2. **A claimant fences every other attempt by renaming it.** Nothing is deleted under a name from which it could be published.
3. **"Done" goes in the register that a successor would claim.** So only the latest claimant can record it, and by then no earlier attempt can take effect.
4. **Only the ledger says that a run has been published.** The entry has the outcome's epoch, and each file's size and time. A resume keeps a file only if it matches the entry of that very run.
5. **Any holder may clean up once the job is published, but only up to its own record's epoch.** Our first plan was to rename the whole staging area away. But a cleaner can stall
   too, and wake during `resume --from-start`, whose area has the same name. Numbering the areas would have needed every new machine to read the ledger before it starts.
6. **A script's saved result is a draft until the job is published.** Nobody goes on before that, and no holder repeats a job that has a draft.

Fencing is always safe, so a stalled launcher may even fence its successor. That one then begins another attempt, and is not blamed.
Claiming is always safe too. So a first holder that was only slow, and still has the file that it wrote during the job, takes the role back once.
Otherwise 2 s of silence would cost the whole of a write that takes 12 s at the full size.

## How it is tested
`tests/simulation/publishing/` runs the real `Publisher`, `RoleLease` and `Attempts` on one to four machines. The file system is shared or not, and can exchange two names or not.
A launcher may stall or die before any system call, writes to the ledger land late, and an operator resumes, starts over and deletes files. Half of the seeds are scripts of three jobs with the same paths.
A seed takes 0.2 ms. The rule for [staged pieces](../src/protocol/staged_piece.hpp) needs real placements, so the main simulator checks it (`checkers/staging.cpp`).

Fourteen bugs are planted, and each is caught. Four are the defects above. The check of a staged piece's hash is in `libs/io`, and has tests of its own.

**The first million seeds had one failure.** A resumed holder read that the job was done, and stalled. The other claimed the role to write a deleted file again, and saved its draft.
The first then saw that draft, and let the script go on while the claim was open. It now reads the ledger once more, and a story repeats the case. The next two million had one more, in [the lease](one-lease.md).

## What it costs, and what is left
- A publisher makes two durable writes to the ledger, where it made one. The second holder polls it as before, and other machines do not. So those name the first holder in `delivered_by`, even after a takeover.
- The last step now waits for a ledger that does not answer. Both holders used to write instead.
- A writer cannot be fenced on a disk that its successor does not see. It then publishes a second, correct copy there at worst.
- A program's own `finish` cannot be fenced, and runs on both holders if the first stalls inside it.
- `bw.census` runs its job in a process of its own, to which rule 6 does not reach. If such a script is resumed with that job published but its result unsaved,
  a holder that stalls could write the catalog again after a later job had replaced it. (It [now refuses](seals.md#resumes).)
