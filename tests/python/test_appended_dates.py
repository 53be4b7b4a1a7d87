"""After `census --append`, a record has every snapshot that it had, and every one that it was given."""

import json
import os

import numpy as np
import pytest
import xarray as xr
from oceans import swirls
from test_census_append import FORMATS, Record
from test_rival_jobs import catalog_alone, remove, reverse_currents

import blockwork as bw


def give(record, files, days):
    record.files = [files[day] for day in days]
    return 0, len(days)


@pytest.mark.parametrize("late", [2, 7, 20])  # the second has no eddies
def test_a_day_that_came_late_is_refused_by_its_date(jobs, late):
    record = Record(jobs, shape=(24, 1, 16, 24))
    files = record.files
    record.run(*give(record, files, [day for day in range(22) if day != late]))
    record.assert_refuses(f"lacks the files' snapshot of 2001-01-{late + 1:02}", *give(record, files, range(1, 24)))
    record.run(*give(record, files, [day for day in range(1, 24) if day not in (late, 10)]))
    record.assert_reaches(give(record, files, [day for day in range(24) if day != late])[1])


def test_so_it_is_if_the_note_lists_no_runs(jobs):
    record = Record(jobs, shape=(24, 1, 16, 24))
    record.names, files = record.names[:1], record.files
    record.words = lambda first, end, prefix="": ["census", *record.files[first:end], f"-o {prefix}eddies.csv"]
    days = [day for day in range(24) if day != 2]
    record.run(*give(record, files, days[:-2]), faults="")
    label, = jobs.folder.glob(".seal-*")
    note = {key: value for key, value in json.loads(label.read_text()).items() if key not in ("runs", "input")}
    label.write_text(json.dumps(note))
    record.assert_refuses("lacks the files' snapshot of 2001-01-03", *give(record, files, range(1, 24)))
    record.run(*give(record, files, days[1:]))
    record.assert_reaches(give(record, files, days)[1])


@pytest.mark.parametrize("table", [table for table, _ in FORMATS])
def test_and_if_the_times_are_too_uneven_for_the_note(tmp_path, table):
    ocean = xr.load_dataset(swirls((300, 1, 16, 24)).write(tmp_path / "ocean.nc"), decode_times=False)
    ocean = ocean.assign_coords(time=ocean.time.copy(data=[day + day * day % 7 / 11 for day in range(300)]))

    def append(days):
        return bw.census(ocean.isel(time=list(days)), output=tmp_path / f"out.{table}", append=True, processes=2)

    append([*range(5), *range(6, 298)])
    with pytest.raises(bw.BadInput, match="snapshot of 2001-01-06"):
        append(range(1, 300))
    assert append([*range(1, 5), *range(6, 300)]).snapshot.max() == 298


def forget_dates(jobs):
    """Makes the notes like those of the second release."""
    for label in jobs.folder.glob(".seal-*"):
        label.write_text(label.read_text().replace('"runs"', '"none"').replace('"dates"', '"other"'))


@pytest.mark.parametrize("absent, first", [([8], 1), ([8], 7), ([6, 8], 0), (range(8, 14), 0)])
def test_a_late_day_in_the_place_of_one_without_eddies_is_refused(jobs, absent, first):
    empty, late = 7, 8
    record = Record(jobs, shape=(32, 1, 16, 24))
    record.names, files = record.names[:2], record.files
    record.words = lambda first, end, prefix="": ["census", *record.files[first:end],
                                                  f"-o {prefix}eddies.csv --links {prefix}links.csv --gap 2"]
    days = [day for day in range(32) if day not in absent]
    record.run(*give(record, files, days[:-2]), faults="")
    swapped = [day for day in sorted({*days, late} - {empty}) if day >= first]
    record.assert_refuses("lacks the files' snapshot of 2001-01-09", *give(record, files, swapped))
    forget_dates(jobs)
    record.assert_refuses("other eddies than the files now give for 2001-01-09", *give(record, files, swapped))
    record.assert_refuses("may lack the files' snapshot of 2001-01-09", *give(record, files, sorted({*swapped} - {20})))
    record.run(*give(record, files, [day for day in days if day >= first]))
    record.assert_reaches(give(record, files, days)[1])


@pytest.mark.parametrize("lists_dates", [True, False])
def test_so_it_is_by_a_catalog_without_links(jobs, lists_dates):
    empty, late = 7, 8
    record = Record(jobs, shape=(24, 1, 16, 24))
    record.names, files = record.names[:1], record.files
    record.words = lambda first, end: ["census", *record.files[first:end], "-o eddies.csv"]
    record.run(*give(record, files, [day for day in range(22) if day != late]), faults="")
    if not lists_dates:  # as in a note of the second release
        label, = jobs.folder.glob(".seal-*")
        note = json.loads(label.read_text())
        del note["runs"], note["input"]
        label.write_text(json.dumps(note))
    says = "lacks the files' snapshot of" if lists_dates else "other eddies than the files now give for"
    record.assert_refuses(f"{says} 2001-01-09", *give(record, files, [day for day in range(1, 24) if day != empty]))


def test_labels_tell_the_date_of_a_day_without_eddies(jobs):
    record = Record(jobs, shape=(24, 1, 16, 24))
    give(record, record.files, [day for day in range(24) if day != 8])
    record.run(0, 21, faults="")
    forget_dates(jobs)
    reverse_currents(record, 10)  # which would be noticed if that day were read again
    record.run(1, 23)


def test_and_so_does_the_whole_record_if_the_note_has_no_room_for_it(tmp_path):
    ocean = xr.load_dataset(swirls((300, 1, 16, 24)).write(tmp_path / "ocean.nc"), decode_times=False)
    ocean = ocean.assign_coords(time=ocean.time.copy(data=[day + day * day % 7 / 11 for day in range(300)]))
    ocean.u[4:7] = ocean.v[4:7] = np.nan

    def append(*ends):
        return bw.census(ocean.isel(time=slice(*ends)), output=tmp_path / "out.csv", append=True, processes=2)

    append(298)
    ocean.u[10] *= -1
    with pytest.raises(bw.BadInput, match="snapshot 10 has other eddies"):
        append(1, 300)
    assert append(300).snapshot.max() == 299


def test_a_day_that_is_missing_among_those_read_again_is_named(jobs):
    record = Record(jobs, options="--gap 2")
    record.run(0, 9)
    record.assert_refuses("snapshot of 2001-01-08T00:00:00 must be read again",
                          *give(record, record.files, [4, 5, 6, 8, 9]))


@pytest.mark.parametrize("gone", [0, 2])
def test_a_record_is_begun_anew_only_from_files_that_have_all_its_days(jobs, gone):
    record = Record(jobs)
    files = record.files
    record.run(0, 5)
    remove(jobs.folder / record.names[gone])
    record.assert_refuses("snapshot of 2001-01-02T00:00:00 must be read again", *give(record, files, [0, *range(3, 9)]))
    record.run(*give(record, files, range(9)))
    record.assert_reaches(9)


def test_without_dates_they_must_be_the_same_files(jobs):
    record = Record(jobs, options="--ignore-dates", days=[0] * 12)
    record.run(0, 5)
    remove(jobs.folder / record.names[2])
    record.assert_refuses("without dates nothing shows", 4, 9)
    record.run(0, 5)
    record.assert_reaches(5)


def test_days_whose_dates_no_note_lists_are_counted(jobs):
    record = Record(jobs, shape=(16, 1, 16, 24))
    record.words = lambda first, end: ["census", *record.files[first:end], "-o eddies.csv --links links.csv"]
    record.run(0, 15, faults="")
    forget_dates(jobs)
    remove(jobs.folder / "eddies.csv")
    record.assert_refuses("some date before 2001-01-06", *give(record, record.files, [0, 1, *range(3, 16)]))


@pytest.mark.parametrize("resumes", [False, True])
def test_a_job_that_is_killed_while_it_makes_all_outputs_again(jobs, resumes):
    record = Record(jobs)
    record.run(0, 4, faults="")
    remove(jobs.folder / record.names[2])
    killed = record.start(0, 6, faults="DRAFT_DIE_AT_EXCHANGE=1")
    assert killed.wait() < 0
    (jobs.resume(killed) if resumes else record.start(0, 6)).outcome()
    record.run(5, 7)
    record.assert_reaches(7)


@pytest.mark.parametrize("chunks", [None, {}])
def test_the_labels_of_another_dataset_are_not_extended(tmp_path, chunks):
    ocean = xr.open_dataset(swirls((5, 1, 30, 40)).write(tmp_path / "ocean.nc"), chunks=chunks)
    ocean = ocean.where(abs(ocean) < 2)

    def census(factor, end, labels, **more):
        bw.census(ocean.assign(u=ocean.u * factor).isel(time=slice(end)), output=tmp_path / "out.csv",
                  labels=tmp_path / labels, processes=2, **more)

    census(2, 3, "old.zarr")
    census(3, 3, "new.zarr")
    with pytest.raises(bw.BadInput, match="begun from other"):
        census(3, 5, "old.zarr", append=True)
    census(3, 5, "new.zarr", append=True)


def test_without_extended_attributes_only_the_seal_is_left_beside_a_catalog(jobs):
    record = catalog_alone(jobs)
    for end in 2, 3, 4:
        record.run(0, end, faults="")
        assert "changed" not in jobs.latest.stderr
    assert len([name for name in os.listdir(jobs.folder) if name.startswith((".seal-", "displaced-"))]) == 1
