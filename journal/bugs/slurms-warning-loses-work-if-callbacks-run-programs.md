# Slurm's warning of the time limit lost a job's work if its callbacks ran programs

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A developer, from [a reviewer's SIGTERM to all of such a job](sigterm-sets-a-job-back-and-says-that-it-saved.md).

**How it showed.** `blockwork slurm` was sent SIGTERM, as `examples/job.sbatch` has Slurm do two minutes before the limit. The job lost its workers, and with them all that it had done since its last commit.

**Cause.** The command passed the request on by `scancel --signal=TERM`, which reaches every process of a step. [Programs that callbacks start obey that](children-of-callbacks-outlive-the-job.md), and their workers then end too, so that no unfinished work is saved.

**Fix.** While a job is at work, the command sends SIGURG, which programs ignore, and which a launcher under Slurm takes for a request to stop. SIGTERM follows once the job's members have exited or the job is no longer at work, for the machines that were between jobs.
At first it followed as soon as there was another commit. But that may be one which was under way before the warning, and not the last. It also raced with the machines' exit, so the test failed now and then.
[A SIGTERM that somebody else sends to every process](sigterm-to-every-process-loses-work-if-callbacks-run-programs.md) still loses that work.

**Test.** `test_several_jobs.py::test_slurms_warning_saves_a_job_whose_callbacks_run_programs`, on a real Slurm. `test_it_sends_no_sigterm_while_a_member_of_the_job_is_left` shows the race every time.

**Review.** On a real Slurm, a reviewer sent the warning between two jobs. The script stopped within a second, and was resumed. Its own handler of SIGURG still worked after its first job.

**Cost.** Under Slurm, a launcher handles SIGURG while its job runs. The allocation's other steps get their SIGTERM later, or only as it ends.
