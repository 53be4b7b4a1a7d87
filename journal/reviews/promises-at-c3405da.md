# The promises, checked at c3405da

2027-01-05

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside, before any bug of the last search was fixed.
**No wrong answer or lost commit was seen in 891 faults.** One known bug showed, probably a second, and one that was new.

## The runs

Every node was a process of its own, and most had their own network namespace. All runs shared 8 cores with each other and with compilers:
the load on the host's 32 cores was 19 to 75. Each was run once.

| run | seeds | size | result |
| --- | --- | --- | --- |
| a recorder of Python jobs, which is not in this repository, for 600 s | 410100 to 410146 | 77 jobs on 3 to 70 machines, with all three ledgers; 548,510 callbacks | promise 39 was broken once. The checker rejected all 23 kinds of doctored record |
| `test_limits.py`, timed | | 7 tests | passed |
| `tests/audit/trials.py` | 410100 to 410109 | 10 jobs; 1,048,933 callbacks | passed |
| `tests/audit/local_series.py` | 410100 | 239 jobs; 293,523 callbacks | passed; the longest stall was 20.3 s |
| nine direct trials on local machines | | among them the census and six of the library's calls on a real file, through a death | all gave the expected result |

| faults | recorder | trials | series |
| --- | --- | --- | --- |
| one or two machines die or hang, or get SIGTERM | 98 | 24 | 35 |
| a machine, its node or its launcher pauses | 70 | 10 | 15 |
| a worker is killed or stopped | 23 | 5 | 13 |
| a partition, or the loss of some kind of packet | 165 | 56 | 34 |
| the ledger is cut off, paused, killed or full | 48 | 19 | |
| a disk is empty, old, corrupt, full or gone, or is wiped under its node | 127 | 53 | 36 |
| everything is killed, stopped or paused | 45 | 12 | 3 |
| **in all** | **576** | **179** | **136** |

No run dropped an unsynced write, hung a disk, changed its input or reused a ledger.

## What showed

- **New: status calls a running job "paused", with nothing running, if the ledger is slow.** Asked on another host, it watches the coordinator status for 1.4 s, and takes
  "no second read came back" for "nothing changed" (`is_status_changing` in `src/launcher/status.cpp`). It showed once in seed 410132, whose checker does not look for it.
  With 300 or 400 ms for each request to an S3 ledger it showed in 6 of 6 tries, and with 200 ms or less in none of 12.
- In seed 410132 a machine that nobody could reach ran the job alone, and saved nothing. That is `unreachable_first_machine_keeps_all_others_out`.
- In seed 410136 a job stood still for 68 s while large packets were dropped, and then finished. That looks like `black_hole_between_replica_partners_is_never_noticed`.
- In those two records, 3 of 914 statuses took over 2 s, and at most 2.9 s. The recorder allows 8 s.

## Verdicts

"Kept" means only that these runs saw no breach. **The bugs that are named below were proved by earlier reviewers, and their reproducers were not run again.** Each row names only some of them.

| promises | verdict |
| --- | --- |
| 4, 13, 22, 29, 30, 65, 76, 81, 122 | kept |
| 12, 34, 36, 37, 38, 43, 44, 45, 46, 47, 64, 69 | kept, in that jobs finished with the right answer. Who was evicted, how soon, and what a waiting job says were not checked |
| 15, 17, 18, 26, 107, 108, 118, 123, 126 | kept, in the few forms that were tried |
| 73, 121 | **broken**, by the new bug above; also `report_shows_a_hung_machine_as_busy` |
| 2, 39 | **broken**, as seen above |
| 40, 42, 53 | **broken**: the black hole above, `pause_for_output_is_never_ended_by_a_takeover` |
| 1, 8, 19, 23 | **broken**: `crafted_states_with_one_hash_replace_each_other`, `cpp_state_is_saved_in_part`, `a_death_changes_the_bits_of_a_transposed_state` |
| 3, 10, 28, 32, 77, 79 | **broken**: `later_commits_count_a_replica_that_is_gone`, `committed_output_has_only_one_copy`, `result_with_one_replica_after_congestion` |
| 5, 56, 57, 58 | **broken**: `lost_output_hangs_the_job_instead_of_pausing_it`, `passing_read_error_pauses_the_job_for_good` |
| 6, 50, 88, 89, 90 | **broken**: `machine_that_loses_its_mount_reports_land`, `new_cells_get_the_old_dates`, `stalled_listing_of_a_store_hangs_the_job` |
| 7, 55, 61, 115 | **broken**: `death_after_a_census_hangs_the_script`, `script_with_a_census_cannot_be_resumed`, `later_job_is_refused_on_other_cores` |
| 9, 27, 66, 67 | **broken**: `old_etcd_disk_votes_and_loses_commits`, `power_loss_and_a_late_ledger_delete_the_commit` |
| 11, 82, 125 | **broken**: `check_replaces_the_input`, `edited_outputs_are_destroyed`, `files_that_no_job_wrote_are_destroyed` |
| 14, 16, 21, 25, 110 | **broken**: `periodic_lon_wraps_every_axis`, `gather_drops_the_mask`, `workers_draw_the_same_random_numbers`, `static_openmp_hangs_the_job`, `check_fails_the_librarys_own_deviation` |
| 31, 33 | **broken**: `one_hung_disk_stops_every_commit` |
| 35, 85 | **broken**: `machines_that_start_together_are_refused_by_the_bucket` |
| 51, 112 | **broken**: `two_bad_machines_fail_a_sound_job`, `many_slow_blocks_are_killed_again_and_again` |
| 54, 62 | **broken**: `requeue_repeats_from_start_and_drops_the_commit` |
| 60, 63, 72 | **broken**: `ctrl_c_through_a_pipe_saves_nothing`, `programs_started_by_callbacks_outlive_ctrl_c` |
| 70, 71, 116 | **broken**: `slurm_cuts_the_printed_answer_short`, `machines_name_the_wrong_writer` |
| 75, 78, 83, 84 | **broken**: `a_damaged_draft_is_published`, `stalled_writer_damages_a_later_jobs_store`, `a_lazy_result_shows_another_jobs_cells`, `masked_int64_is_rounded` |
| 86, 87, 93, 94, 127 | **broken**: `netcdf4_variable_loses_its_land`, `u_and_v_of_different_regions_are_paired`, `census_of_a_dataset_guesses_what_it_has_lost`, `variable_behind_a_soft_link_is_read_from_the_wrong_file` |
| 92 | **broken**: `resume_misses_a_setting_in_a_submodule`, `reused_ledger_keeps_the_earlier_output` |
| 95, 96, 97, 98 | **broken**: `quantile_0_and_1_are_nan_beside_infinity`, `map_overlap_misses_too_little_depth`, `advect_takes_metres_for_degrees`, `a_job_reads_a_reversed_field_upside_down` |
| 99, 131 | **broken**: `a_long_formula_outgrows_the_memory`, `apply_ufunc_is_computed_whole_in_the_script` |
| 101, 102, 106, 124, 133 | **broken**: `colleague_runs_code_through_the_default_job_directory`, `signed_url_reaches_other_accounts`, `colleague_overwrites_a_private_file_through_write_by_rename`, `no_warning_of_an_open_etcd_on_loopback` |
| 20, 24, 41, 48, 49, 52, 59, 68, 74, 80, 91, 100, 103, 104, 105, 109, 111, 113, 114, 117, 119, 120, 128, 129, 130, 132, 134 | not checked |
