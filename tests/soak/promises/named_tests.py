"""Runs tests of the suite that watch, on real processes, clauses which no scene does; and the tests of the open bugs.

Usage: named_tests.py --record FILE. Each outcome is noted in the record, and rules.py judges it: an open
bug breaks its promises, and so does a test that is skipped. The status is as that of campaign.py.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import rules
from machines import BLOCKWORK, ROOT

# The folder, the file and the test, each without `test_`, and its promises. Read a test before you add it.
TESTS = {
    "cluster/census_joining/dates_that_contradict_each_other_are_refused_unless_ignored": [87],
    "cluster/census_joining/other_contradictions_cannot_be_ignored": [87],
    "cluster/census_synth/each_block_makes_its_part_of_the_same_field": [123],
    "cluster/check/a_flaw_is_named": [26, 110],
    "cluster/check/rounding_is_told_apart_and_passes": [110],
    "cluster/disks/a_disk_that_never_answers": [31],
    "cluster/drill/a_fault_whose_round_never_comes_is_warned_of": [123],
    "cluster/errors/three_crashes_fail_the_job_and_a_resume_reopens_it": [51],
    "cluster/fork_hazards/a_worker_that_is_blocked_outside_any_callback_is_replaced": [38],
    "cluster/launcher/status_answers_while_the_ledger_has_no_quorum": [73],
    "cluster/limits/a_read_only_disk_is_refused_and_its_copy_on_another_serves": [34],
    "cluster/limits/a_signal_ends_a_job_that_cannot_commit_within_20_seconds": [60],
    "cluster/limits/a_signal_ends_a_job_in_time_though_its_slow_store_hangs": [60],
    "cluster/limits/a_worker_keeps_no_more_for_replay_than_it_may": [113],
    "cluster/memory/a_job_pauses_while_no_machine_has_room_and_then_goes_on": [59],
    "cluster/memory/a_job_that_keeps_being_killed_for_lack_of_memory_blames_no_block": [100],
    "cluster/memory/a_kill_for_lack_of_memory_is_called_that_in_status": [100],
    "cluster/moves/a_machine_whose_blocks_wait_is_not_evicted": [111],
    # It needs a short $TMPDIR, since job.json must fit in 1 KB.
    "cluster/operator/a_ledger_that_takes_no_writes_is_named": [69],
    "cluster/output/a_job_that_has_lost_both_replicas_pauses_until_one_returns": [56, 77],
    "cluster/output_in_buckets/a_store_that_stays_unreachable_leaves_the_job_resumable": [85],
    "cluster/partitions/a_death_while_there_is_no_quorum": [64],
    "cluster/partitions/only_the_workers_of_two_machines_are_partitioned": [40],
    "cluster/peers/a_job_with_relays_outlives_one_and_its_only_peer": [44, 46],
    "cluster/quarantine/a_block_that_is_slow_on_every_machine_finishes_and_the_first_is_cleared": [112],
    "cluster/quarantine/a_callback_that_hangs_is_shown_and_then_run_elsewhere": [50, 121],
    "cluster/quarantine/a_machine_that_cannot_read_at_start_up_is_named_until_it_can": [50],
    "cluster/quarantine/a_machine_that_keeps_losing_its_workers_stays_without_blocks_for_longer_each_time": [50],
    "cluster/quarantine/a_machine_whose_callbacks_fail_is_quarantined_and_named": [50],
    "cluster/s3_ledger/a_server_that_ignores_conditional_writes_is_refused": [68],
    "cluster/security/a_group_can_be_let_read_status_and_logs_and_nothing_else": [101],
    "cluster/security/resume_runs_no_command_that_another_account_may_have_written": [102],
    "cluster/shared_file_systems/without_locks_a_second_node_on_a_store_is_refused_until_the_first_has_died": [118],
    # These call the package as a user does, though some start no job.
    "python/datasets/a_dataset_joins_files_that_differ_in_packing_and_layout": [127],
    "python/datasets/netcdf_codecs": [127],
    "python/datasets/zarr_stores": [127],
    "python/errors/a_mistake_in_a_callback_fails_the_job": [24],
    "python/errors/callbacks_that_need_two_values_of_one_variable_are_refused": [24],
    "python/outputs/a_field_whose_length_is_unknown_is_refused": [126],
    "python/replacing/a_write_protected_output_stays": [82],
    "cluster/pool/each_of_several_clients_gets_its_own_answer": [148],
    "python/pool_calls/the_calls_that_read_and_write_files_give_what_they_give_here": [148],
    "python/pool_calls/random_numbers_are_those_of_a_job_that_runs_here": [148],
    "python/pool_calls/outputs_follow_the_clients_umask": [148],
    "python/pool_calls/a_function_travels_only_with_the_word_and_its_output_feeds_the_next_call": [149],
    "python/pool_calls/each_job_imports_the_analysts_modules_afresh_and_refuses_other_ones": [149],
    "python/pool_calls/an_array_that_holds_its_file_open_is_not_read_from_another_of_that_name": [149],
    "python/pool_calls/a_step_is_not_declared_again_from_a_large_array_that_has_changed_since": [149],
    "python/pool_calls/a_bucket_is_not_looked_for_on_another_server_than_the_clients": [149],
    "cluster/pool/another_client_waits_for_the_job_of_a_dead_one_and_can_cancel_it": [150],
    "python/pool_calls/errors_come_back_and_the_pool_goes_on": [150],
    "cluster/pool/a_machine_dies_and_another_joins_during_a_job": [151],
    "python/pool_in_notebook/a_notebook_drives_an_allocation_through_a_death": [151],
    "cluster/pool/a_client_is_told_if_the_pool_ends_during_its_job": [151],
    "cluster/pool/jobs_follow_each_other_and_sigterm_leaves_nothing_running": [151],
    "cluster/pool/a_signal_cancels_the_job_and_not_the_pool": [152],
    "cluster/pool/the_stalled_writer_of_a_cancelled_job_does_not_publish_over_the_next": [152],
    "cluster/pool/nor_does_a_stalled_machine_run_the_rest_of_a_cancelled_program": [152],
    "cluster/pool/the_job_of_a_dead_client_publishes": [153],
    "cluster/pool/only_a_private_directory_of_its_own_serves_a_pool": [154],
    "cluster/security/another_account_can_neither_submit_nor_cancel": [154],
    "cluster/pool/a_damaged_request_is_not_run": [154],
    "python/census_append/no_earlier_cell_is_read": [135],
    "python/census_append/what_would_not_give_a_full_runs_outputs_is_refused": [137],
    "python/census_append/labels_of_an_earlier_version_of_the_files_are_not_extended": [137],
    "python/census_append/a_resume_that_is_under_way_keeps_what_is_appended_meanwhile": [138],
    "python/census_append/an_append_that_stalls_after_its_last_check_does_not_cut_a_later_one_back": [138],
    "python/census_select/no_other_chunk_is_read_and_a_death_changes_nothing": [139],
    "cluster/census_atlas/each_value_gives_the_outputs_of_its_own_run": [140],
    "cluster/census_atlas/variables_of_any_type_and_axes_are_measured": [141],
    "cluster/census_atlas/a_variable_of_other_cells_is_refused": [141],
    "cluster/census_atlas/links_do_not_depend_on_the_windows": [142],
    "python/link/a_gap_spans_windows_through_a_death": [142],
    "cluster/north_fold/a_vortex_that_crosses_the_fold_is_one_eddy_on_one_track": [143],
    "python/tracks/no_bit_depends_on_the_layout_or_on_a_death": [144],
    "python/tracks/dates_that_are_evenly_spaced_in_two_calendars_are_ambiguous": [144],
    "python/census_append/outputs_with_a_note_of_format_1_are_extended": [147],
    "python/seals/an_output_of_the_first_release_opens_and_is_replaced_unless_it_was_edited": [147],
    "cluster/long_records/one_file_with_other_chunks_is_read_as_it_comes": [160],
    "cluster/remote_input/a_cache_that_holds_little_of_what_is_asked_for_gives_the_same_catalog": [160],
    "cluster/north_fold/a_fold_that_cannot_be_followed_is_not_quietly_an_edge": [161],
    "cluster/stripes/it_is_written_again_by_a_holder_that_starts_after_the_others": [163],
}

# The pages of journal/bugs that are open, or once were, and the promises that they break.
BROKEN_BY = {
    "a-commit-is-taken-up-again-from-an-unsynced-copy": [28],
    "a-lost-plan-state-is-reported-as-all-blocks": [56],
    "a-restarted-holder-is-not-awaited-under-a-long-timeout": [57],
    "a-bare-page-that-is-always-cut-drops-snapshots": [6, 91],
    "a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates": [6, 94],
    "a-cached-or-exported-fact-of-one-launch-refuses-a-resume": [61],
    "a-chunk-that-another-host-deletes-is-taken-for-a-change": [51],
    "clipped-jets-are-refused-as-land": [93],
    "a-daily-mask-without-a-time-axis-is-that-of-the-first-day": [6, 93],
    "a-machine-leaves-a-from-start-that-it-was-given-too": [62],
    "a-replica-is-not-made-again-after-two-disk-faults": [28],
    "a-filled-array-is-changed-input-after-a-recovery": [51],
    "a-finished-job-is-refused-only-where-its-file-was-read": [6, 92],
    "a-lone-survivor-runs-on-input-with-no-second-copy": [29],
    "a-nan-that-a-function-puts-into-a-bin-is-skipped": [6, 96],
    "a-repair-of-one-piece-at-a-time-is-slow": [28],
    "a-piece-in-flight-is-left-in-a-bucket": [81],
    "a-report-about-own-copies-stops-a-sound-job": [51, 53],
    "a-copy-that-is-staged-late-is-taken-for-a-change": [61, 71],
    "a-task-that-changes-a-large-or-hidden-array-is-applied-again": [6, 86],
    "a-paused-standby-loses-the-role-to-the-next-in-line": [45],
    "a-script-that-predates-a-from-start-joins-with-its-caches": [6],
    "a-restored-jobs-dir-needs-from-start-twice": [62],
    "slow-code-between-jobs-leaves-the-next-to-one-machine": [55],
    "a-script-that-skips-its-latest-job-is-refused": [55, 61],
    "a-stall-while-a-script-writes-netcdf-fails-it": [51, 55],
    "a-replaced-machine-takes-itself-for-a-holder": [71],
    "a-second-signal-kills-a-launcher-that-is-ending": [60],
    "a-wiped-machine-takes-its-own-variable-for-a-change": [71],
    "a-step-that-repeats-a-rare-value-is-refused": [35, 51, 53, 61, 71, 79],
    "a-store-opened-before-the-import-is-judged-by-its-dates": [6, 89],
    "a-tombstone-that-stays-blocks-an-added-array": [51],
    "an-array-that-is-open-for-writing-can-change-after-loading": [6, 88],
    "callbacks-see-a-growing-store-at-two-lengths": [6, 88],
    "chunks-of-a-store-that-the-job-does-not-know-are-land": [6, 88],
    "eastward-velocities-on-a-projection-without-maps-are-not-turned": [6, 93],
    "lost-land-outside-the-first-plane-is-water": [6, 94],
    "map-overlap-misses-a-long-reach-in-few-places": [6, 96],
    "records-that-nothing-marks-as-time-are-levels": [6, 94],
    "restored-ledger-hides-a-commit-that-no-launcher-saw": [10, 27, 66],
    "resume-misses-a-setting-inside-a-package": [6, 92],
    "resume-mixes-two-values-captured-in-cpp": [6, 92],
    "resume-mixes-what-a-callback-looks-up": [6, 92],
    "sigterm-to-every-process-loses-work-if-callbacks-run-programs": [60],
    "slow-copy-lands-on-a-later-store": [6, 78],
    "some-changes-to-the-files-of-tasks-go-unseen": [6, 88],
    "the-role-keeps-moving-among-three-large-sides": [39],
    "the-smaller-side-keeps-the-role-in-a-large-job": [39],
    "trials-run-callbacks-of-committed-rounds": [27],
}
PYTHONS = {"cluster": "/usr/bin/python3", "python": ROOT / "build/venv/bin/python"}


def run(folder, jobs, *selection):
    """The name, the outcome and the page of each case."""
    with tempfile.NamedTemporaryFile() as report:
        subprocess.run([PYTHONS[folder], "-m", "pytest", "-q", f"-n{jobs}", f"--junitxml={report.name}", *selection],
                       cwd=ROOT, env=os.environ | {"BLOCKWORK": BLOCKWORK})
        for case in ElementTree.parse(report.name).iter("testcase"):
            file, test = case.get("classname").rpartition(".test_")[2], case.get("name").partition("[")[0][5:]
            flaw = next((part for part in case if part.tag in ["failure", "error", "skipped"]), None)
            page = flaw is not None and flaw.get("type") == "pytest.xfail" and flaw.get("message")
            yield f"{folder}/{file}/{test}", "passed" if flaw is None else flaw.tag, page


def open_bugs():
    for page in sorted((ROOT / "journal/bugs").glob("*.md")):
        if re.search(r"^Group: .* State: open\b", text := page.read_text(), re.MULTILINE):
            promises = BROKEN_BY.get(page.stem) or list(map(int, re.findall(r"[Pp]romises? (\d+)", text)))
            may_break_none = re.search(r"^Group: .* Kind: (lesser fault|failed check)\.", text, re.MULTILINE)
            assert promises or may_break_none, f"add {page.stem} to BROKEN_BY"
            yield page.stem, promises


def observe(jobs):
    pages, cases, known = dict(open_bugs()), [], []
    for folder in PYTHONS:
        cases += run(folder, jobs, *("tests/{}/test_{}.py::test_{}".format(*name.split("/"))
                                     for name in TESTS if name.startswith(folder)))
        known += run(folder, jobs, "-m", "known_issue", f"tests/{folder}")
    for name, promises in TESTS.items():
        yield "a named test", {"promises": promises, "test": name,
                               "outcomes": [outcome for one, outcome, _ in cases if one == name]}
    for page, promises in pages.items():  # also one that only the simulator shows
        yield "an open bug", {"promises": promises, "page": page,
                              "shown_by": sorted({name for name, _, its_page in known if its_page == page})}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=3, help="tests at the same time")
    options = parser.parse_args()
    events = [{"kind": "saw", "rule": rule, "facts": facts} for rule, facts in observe(options.jobs)]
    options.record.write_text("".join(json.dumps(event) + "\n" for event in events))
    breaches, doctored = sorted(rules.check(events)), rules.try_doctored(events)
    print(*(f"promise {number}: {text}" for number, text in breaches), sep="\n")
    print(f"{sum(doctored.values())} of {len(doctored)} kinds of doctored record were rejected")
    return 1 if breaches else 0 if all(doctored.values()) else 2


if __name__ == "__main__":
    sys.exit(main())
