"""Random files of known events, imported into a model of the cluster: each event counts once."""

import asyncio
import json
import random
from collections import Counter
from itertools import accumulate, product
from operator import itemgetter
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from kestrel.audit import lookalikes
from kestrel.audit.marks import MARK, marks_of
from kestrel.loading.lookalikes import Survey
from kestrel.loading.rowids import RowIds
from kestrel.loading.rows import Events

START, ROWS = 1_800_000_000_000, 400
ORDERS = itemgetter("time"), lambda row: -row["time"], itemgetter("campaign", "time")


def events_of(rows):
    return Events(np.arange(len(rows)) + 1, pa.array([json.dumps(row) + "\n" for row in rows], pa.string()))


class Model:
    """Counts an id once."""

    def __init__(self):
        self.saved = {}

    async def call(self, request, _):
        asked = np.frombuffer(msgspec.json.decode(request.body, type=lookalikes.Question).marks, MARK)
        page = marks_of(events_of([*self.saved.values()]).decoded().columns.to_arrow()).tobytes() if self.saved else b""
        return SimpleNamespace(body=lookalikes._line(page, np.sort(asked)))

    def run(self, files, skips, stop=None):
        survey, named = Survey(len(files), False, False), []
        for source, rows in enumerate(files):
            ids = RowIds(None).next(events_of(rows)).to_pylist()
            named.append([row | {"id": each} for row, each in zip(rows, ids, strict=True)])
            survey.add(source, events_of(named[-1]))
        found, sent = asyncio.run(survey.compare(self, 1, 0, 0)), []
        for rows, taken, moved in zip(named, found.taken, found.moved, strict=True):
            assert skips or not len(taken) + len(moved), "different files were refused"
            sent += [row for line, row in enumerate(rows, 1) if line not in taken and line not in moved]
        self.saved = {row["id"]: row for row in sent[:stop]} | self.saved


def log(draw, users, tick, gap, campaigns):
    """One server's events. `users` is how many there are."""
    return [
        {"type": "click" if draw.random() < 0.1 else "impression", "advertiser": "a", "time": time // tick * tick}
        | {"campaign": f"c{draw.randrange(campaigns)}"}
        | ({"user": f"u{draw.randrange(users)}"} if users else {})
        for time in accumulate((round(draw.expovariate(1 / gap)) for _ in range(ROWS)), initial=START)
    ]


def noted(rows, note):
    return [row | {"note": note} for row in rows]


def check(draw, files, truth, skips, runs, before=()):
    model, truth = Model(), [*truth, *before]
    if before:
        model.run([before], False)
    if runs == "apart":
        for rows in files:
            model.run([rows], skips)
    elif runs == "glob":
        model.run(files[:1], skips)
    elif runs == "interrupted":
        model.run(files, skips, stop=draw.randrange(len(truth)))
    for _ in range(0 if runs == "apart" else 2):
        model.run(files, skips)
    told = [
        Counter((row["type"], row["campaign"], row["time"]) for row in rows) for rows in (model.saved.values(), truth)
    ]
    assert ((told[0] - told[1]).total(), (told[1] - told[0]).total()) == (0, 0), "counted twice, and dropped"


RUNS = "apart", "together", "glob", "interrupted"
STYLES = list(product([10**9, 3000, 0], [1, 1000], [100, 2000]))


@pytest.mark.parametrize("runs", RUNS)
@pytest.mark.parametrize("relation", ["overlap", "short overlap", "campaigns", "campaign", "morning", "merged"])
def test_files_that_share_events_count_each_once(relation, runs, seed=0):
    for users, tick, gap in STYLES:
        print(case := f"{seed} {relation} {runs} {users} {tick} {gap}")
        draw = random.Random(case)
        truth = log(draw, users, tick, gap, 5)
        if (relation == "short overlap" and users < 10**9) or (relation == "merged" and not users and tick > gap):
            continue  # Two servers' logs share as many rows by chance.
        one, other = {
            "overlap": (truth[:250], truth[150:]),
            "short overlap": (truth[:202], truth[200:]),
            "campaigns": [[row for row in truth if row["campaign"][1] in each] for each in ("012", "234")],
            "campaign": ([row for row in truth if row["campaign"] == "c1"], truth),
            "morning": (truth[:130], truth),
            "merged": (draw.sample(truth, 130), truth),
        }[relation]
        files = [sorted(rows, key=draw.choice(ORDERS)) for rows in (one, draw.choice([other, noted(other, "x")]))]
        beside = [row | {"campaign": "other"} for row in log(draw, users, tick, gap, 1)[:: draw.choice([1, 10])]]
        check(draw, draw.sample(files, 2), truth, True, runs, draw.choice([(), beside]))


@pytest.mark.parametrize("runs", RUNS)
@pytest.mark.parametrize("relation", ["servers", "small server", "same times", "campaigns", "pages"])
def test_different_files_need_no_flag_and_all_count(relation, runs, seed=0):
    for users, tick, gap in STYLES:
        print(case := f"{seed} {relation} {runs} {users} {tick} {gap}")
        draw = random.Random(case)
        campaigns = draw.choice([3, 40])
        one, other = (log(draw, users, tick, gap, campaigns) for _ in range(2))
        files = {
            "servers": (one, other),
            "small server": (one, draw.sample(other, 30)),
            "same times": (one, [row | {"time": its["time"]} for row, its in zip(other, one, strict=True)]),
            "campaigns": (one, [row | {"campaign": row["campaign"] + "x"} for row in one]),
            "pages": (one[:200], one[200:]),
        }[relation]
        order = draw.choice(ORDERS)
        files = [noted(sorted(rows, key=order), str(n)) for n, rows in enumerate(draw.sample(files, 2))]
        check(draw, files, [*files[0], *files[1]], False, runs)


@pytest.mark.parametrize("seed", range(10))
def test_an_edited_row_counts_once_in_a_file_that_was_sorted_and_has_grown(seed):
    draw = random.Random(seed)
    truth = log(draw, 10**9, 1, 2000, 5)
    edited = [row | {"user": "other"} if at % 97 == seed + 1 else row for at, row in enumerate(truth)]
    check(draw, [truth[:280], sorted(edited, key=draw.choice(ORDERS))], truth, True, "apart")
