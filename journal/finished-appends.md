# Getting past a finished append

2027-01-09

## The problem
A job is known by its plan, and an append plans from the record, which its own job then changes. The census guessed from the note whether the last append had been its own, and undid that one step.
So [a new node repeated the last append](bugs/a-node-repeats-the-last-append.md), and [a requeued script failed](bugs/a-requeued-script-fails-at-an-earlier-append.md) two steps back.
A finished job also [took its extended catalog for another's](bugs/a-script-is-not-resumed-after-it-extends-its-own-catalog.md). We chose by reasoning, and measured no speeds.

## The rule
A job's place in a record is fixed once it comes to publish, and later appends do not change it.

| how to pass a finished call | verdict |
| --- | --- |
| Skip it if the record has its dates, with a job that stands in, as `compute` does | `compute` compares the values. The census could compare only dates, and would take other currents for its own. |
| Compute it again, and compare all rows | It is exact, but a resume would cost as much as the record. |
| List the input of every append in the note | A note has 1,500 bytes, which a loop over a year's days outgrows. |
| **Keep what the job planned from** | Chosen. The call then has its old fingerprint, which is compared like any other, and its saved result. |

The writer keeps the notes and editions that were found, as the plan's `Basis`, before it seals its drafts. A process looks at the outputs first and for a basis second, so it cannot see the job's work and miss the basis.
A job that was refused or died sooner keeps none, and plans afresh. The editions must be kept with the notes: old notes with new editions would let a job cut a longer record back.

An output is a job's own, extended, if its note names one of that job's drafts: as its `root`, which is the record's first edition, or among the last 32. A job that lies further back is refused.
At first the same root was enough. But a record that was made again to the same bytes, and then extended with other currents, passed too, and the resumed call [returned that record's rows](bugs/a-resumed-append-returns-the-rows-of-another-branch.md).

`blockwork resume` of a lone census still fails there. It asks for that job's catalog, which cannot be given.

An independent check of this change found [three faults in it](bugs/a-resumed-script-reads-a-record-that-is-ahead.md).
