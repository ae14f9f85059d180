"""How many objects would stay if merged ones were deleted only at retention. The planner is real; the files are not."""

import itertools
import random
from unittest.mock import patch

import numpy as np

from kestrel.archive.sharing import ARCHIVE_PERIOD, step_edges
from kestrel.files import offloading
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.slowpath import compaction
from kestrel.timeline import records
from kestrel.timeline.effects import catalog
from kestrel.timeline.effects.common import add_files
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

TODAY, STEP_S, ROW_BYTES = 20_000, 30, 30
NAMES = itertools.count()


def run(title, steps, rows_of_step, rows_a_day=0):
    """`rows_of_step(n)` gives rows by the first minute of each day."""
    timeline, contents = Timeline(Settings(), exact_until=TODAY * DAY_MINUTES), {}

    def write(days):
        contents[name := f"0/{next(NAMES)}.parquet"], rows = days, sum(days.values())
        extent = rows, min(days), max(days) + 1
        index = FileRef(name.replace("parquet", "index"), "index", 1, b"", *extent)
        return FileRef(name, "archive", ROW_BYTES * rows, b"", *extent), index

    def split(days, edges):
        groups = itertools.groupby(sorted(days), lambda day: np.searchsorted(edges, day, "right"))
        return tuple(file for _, some in groups for file in write({day: days[day] for day in some}))

    def add(days):
        sample = np.repeat([*days], [min(rows, 2**16) for rows in days.values()])
        add_files(timeline, split(days, step_edges(sample, ARCHIVE_PERIOD)))

    def merge():
        while job := compaction.plan_compaction(timeline):
            days, archives = {}, [file for file in job.files if file.kind == "archive"]
            for file in archives:
                for day, rows in contents.pop(file.name).items():
                    days[day] = days.get(day, 0) + rows
            added = split(days, np.arange(0, (TODAY + 9) * DAY_MINUTES, ARCHIVE_PERIOD))
            catalog.rewrite(timeline, records.Rewrite(tuple(file.name for file in job.files), added))

    def upload(is_settled):
        names = [file.name for file in offloading.waiting(timeline) if is_settled or offloading.is_final(file)]
        catalog.finish_upload(timeline, records.Uploaded("s3://b", tuple(names)))

    def position_before(timeline, minutes):
        return max(0, timeline.position - minutes * 60 // STEP_S)

    with patch.object(compaction, "_position_before", position_before):
        if rows_a_day:
            add({day(n): rows_a_day for n in range(87)})
            merge()
            upload(True)
        since = None
        for step in range(steps + 250):
            timeline.position += 1
            if days := step < steps and rows_of_step(step):
                add(days)
            merge()
            since = (since or step) if offloading.waiting(timeline) else None
            if is_settled := since is not None and (step - since) * STEP_S >= 90:
                since = None
            upload(is_settled)
    live, dropped = timeline.select("archive"), [f for f in timeline.unheld.values() if f.kind == "archive"]
    ratio = 1 + sum(file.rows for file in dropped) / sum(file.rows for file in live)
    print(f"{title}: {len(live)} archives in use, {len(dropped)} dropped; {ratio:.2f} times the rows", flush=True)


def day(n):
    return (TODAY - 3 - n) * DAY_MINUTES


def stragglers(every):
    return lambda step: step % every == 0 and {day(random.randrange(87)): 1}


random.seed(1)
WEEK = 7 * 86_400 // STEP_S
run("16M rows a day, a late event each minute, for a day", WEEK // 7, stragglers(2), 16_000_000)
run("1,000 rows a day, a late event each hour, for a week", WEEK, stragglers(120), 1000)
run("1,000 rows a day, a late event each minute, for a day", WEEK // 7, stragglers(2), 1000)
run("import of 870M rows in order", 870, lambda step: {day(step // 10): 1_000_000})
run("import of 87M rows in no order", 87, lambda step: {day(n): 11_500 for n in range(87)})
run("import of 870M rows in no order", 870, lambda step: {day(n): 11_500 for n in range(87)})
