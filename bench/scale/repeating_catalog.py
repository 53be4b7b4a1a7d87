"""Checks every row of the catalog of a record whose days repeat, against a census of one period and one more day."""
import collections
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

RISING = ["id", "snapshot", "date"]  # by the same amount in each period
READERS = 16


def row_groups(file: pa.NativeFile) -> Iterator[pa.Table]:
    footer = pq.read_metadata(file)
    ahead: collections.deque[Future[pa.Table]] = collections.deque()
    with ThreadPoolExecutor(READERS) as pool:
        for group in range(footer.num_row_groups):
            reader = pq.ParquetFile(file, metadata=footer, pre_buffer=True, page_checksum_verification=True)
            ahead.append(pool.submit(reader.read_row_group, group, use_threads=False))
            if len(ahead) > 2 * READERS:
                yield ahead.popleft().result()
        yield from (one.result() for one in ahead)


def predecessors(before: pa.Table, after: pa.Table) -> np.ndarray:
    """For each eddy, the row of the one that it continues, or -1."""
    return pc.index_in(after["track"], before["track"].combine_chunks()).fill_null(-1).to_numpy()


def first_difference(groups: Iterator[pa.Table], expected: pa.Table, days: int) -> str | None:
    period = pc.max(expected["snapshot"]).as_py()
    known = [expected.filter(pc.field("snapshot") == day) for day in range(period + 1)]
    links = [predecessors(before, after) for before, after in zip(known, known[1:])]
    steps = {name: known[period][name].to_numpy()[0] - known[0][name].to_numpy()[0] for name in RISING}
    waiting, tracks = expected.slice(0, 0), known[0]["track"].to_numpy()
    for day in range(days):
        like = known[day % period]
        while len(waiting) < len(like):
            if (group := next(groups, None)) is None:
                return f"it ends in day {day}"
            waiting = pa.concat_tables([waiting, group]) if len(waiting) else group
        rows, waiting = waiting.slice(0, len(like)), waiting.slice(len(like))
        wanted = {name: like[name].to_numpy() + day // period * steps[name] for name in RISING}
        if day:
            link = links[(day - 1) % period]
            tracks = np.where(link < 0, wanted["id"], tracks[link])
        wanted["track"] = tracks
        for name in like.column_names:
            if not (np.array_equal(rows[name], wanted[name]) if name in wanted else rows[name].equals(like[name])):
                return f"{name} differs in day {day}"
    return "it has rows beyond the last day" if len(waiting) or any(map(len, groups)) else None
