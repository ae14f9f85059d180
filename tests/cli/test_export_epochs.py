"""One export never holds counts from both sides of a replay's switch, and its output keeps what was there."""

import asyncio
import json
import os
import subprocess
import sys
from itertools import pairwise

import pytest

from kestrel.cli.main import main
from kestrel.cli.pages import Pages
from kestrel.client import AsyncClient
from kestrel.client.transport import Reply
from kestrel.errors import Conflict
from kestrel.serving import calendar
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import format_minute
from tests.serving.site import running_site
from tests.serving.world import START as WORLD_START

START = 29_000_007
REPLAYED = range(START + 10, START + 2 * DAY_MINUTES)
"""Epoch 2 has governed the later minutes since it was activated, and gets these at its switch."""


class Cluster:
    """Each advertiser's partition switches after so many answers."""

    def __init__(self, **switch_after):
        self._switch_after, self._answers = switch_after, 0

    async def counts(self, advertiser, start, end, campaign, step, tz, view, where, top):
        await asyncio.sleep(0)
        has_switched, self._answers = self._answers >= self._switch_after[advertiser], self._answers + 1
        edge = REPLAYED.start if has_switched else REPLAYED.stop
        edges = calendar.edges(start // MINUTE_MS, end // MINUTE_MS, step, calendar.zone_named(tz))
        windows = [
            {"start": format_minute(first), "end": format_minute(last), "campaigns": {"c": has_switched}}
            | {"epoch": 1 + (last > edge)}
            | ({} if step == "minute" else {"epochs": [1] * (first < edge) + [2] * (last > edge)})
            for first, last in pairwise(edges)
        ]
        return {"advertiser": advertiser, "stale": False, "replayed_through": 1 + has_switched, "windows": windows}


async def sides(cluster, advertisers, start, end, step="minute"):
    try:
        answers = [each async for each in Pages(cluster, start, end, None, step, "UTC", False).of(advertisers)]
    except Conflict:
        return "conflict"
    return " and ".join(sorted({str(each["windows"][0]["campaigns"]["c"]) for each in filter(None, answers)}))


@pytest.mark.parametrize(("step", "days"), [("minute", 3), ("hour", 30)])
async def test_a_switch_is_noticed_although_both_epochs_were_in_the_range_before_it(step, days):
    outcomes = {await sides(Cluster(a=after), "a", START, START + days * DAY_MINUTES, step) for after in range(20)}
    assert outcomes == {"False", "True", "conflict"}


@pytest.mark.parametrize("step", ["minute", "total"])
async def test_advertisers_are_all_on_one_side_of_a_switch(step):
    clusters = [Cluster(a=after, b=after, c=after) for after in range(4)] + [Cluster(a=0, b=99, c=0)]
    outcomes = [await sides(each, "abc", START, START + 60, step) for each in clusters]
    assert outcomes == ["True", "conflict", "conflict", "False", "conflict"]


@pytest.mark.parametrize("start", [START - 60, REPLAYED.stop])
async def test_a_switch_outside_the_range_is_no_obstacle(start):
    assert await sides(Cluster(a=0, b=99), "ab", start, start + 60) == "False and True"


async def test_an_answer_says_which_replays_it_reflects(tmp_path):
    with running_site(tmp_path) as site:
        assert "replayed_through" not in await site.poll()
        while site.timeline.replay is None:
            site.world.replay()
        number = site.timeline.last_replay
        assert (await site.poll())["replayed_through"] == number - 1
        site.world.settle()
        assert site.timeline.exact_until > WORLD_START
        assert [(await site.poll(**more))["replayed_through"] for more in ({}, {"step": "total"})] == [number] * 2


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"])
def test_standard_output_by_name_is_written_where_it_stands(tmp_path, name):
    program = f"from kestrel.cli.output import whole_file\nwith whole_file({name!r}) as file: file.write(b'new')"
    (path := tmp_path / "rows").write_bytes(b"old ")
    with path.open("ab") as file:
        subprocess.run([sys.executable, "-c", program], stdout=file, check=True)
    assert (path.read_bytes(), os.listdir(tmp_path)) == (b"old new", ["rows"])
    assert subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, check=True).stdout == b"new"


@pytest.fixture
def export_changes(tmp_path, monkeypatch):
    """Runs the command with `during()` as the cluster's part, which returns the unavailable partitions."""

    def run(during):
        async def changes(*_):
            last = {"cursor": "c", "more": False, "unavailable": await asyncio.to_thread(during)}
            return Reply("", 200, json.dumps(last).encode() + b"\n", 0)

        monkeypatch.setattr(AsyncClient, "undecoded_changes", changes)
        return main(["export", "--changes", "--state", str(tmp_path / "state"), "-o", str(tmp_path / "changes.csv")])

    monkeypatch.setenv("KESTREL_URL", "http://127.0.0.1:1")
    monkeypatch.setenv("KESTREL_TOKEN", "token")
    return run


def test_a_second_run_of_one_feed_is_refused_while_the_first_lasts(export_changes, tmp_path):
    def run_again():
        flags = "--changes", "--state", tmp_path / "state", "-o", tmp_path / "changes.csv"
        command = sys.executable, "-m", "kestrel", "export", *flags
        second = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert (second.returncode, "another export is using" in second.stderr) == (1, True)
        return []

    assert export_changes(run_again) == 0


def test_a_feed_that_lacks_a_partition_fails_and_leaves_nothing(export_changes, tmp_path):
    assert export_changes(lambda: [{"partition": 3, "reason": "no leader"}]) == 1
    assert os.listdir(tmp_path) == [".state.lock"]
