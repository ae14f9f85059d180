import asyncio
import random
from itertools import pairwise

import pytest

from kestrel.archive.query import too_many
from kestrel.cli.pages import Pages
from kestrel.errors import Conflict, Invalid
from kestrel.serving import calendar
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import format_minute

START = 29_000_007
END = START + 6 * DAY_MINUTES


class Counts:
    """Stands for a client. Answers overtake each other, and the epoch rises after `switch_after` of them."""

    def __init__(self, minutes, switch_after=None, stale=False, most_windows=None):
        self._most_windows = most_windows
        self._minutes, self._switch_after, self._stale = minutes, switch_after, stale
        self._random = random.Random(1)
        self.answers = self.windows = 0

    async def counts(self, advertiser, start, end, campaign, step, tz, view, where, top):
        for _ in range(self._random.randrange(30)):
            await asyncio.sleep(0)
        epoch = 2 if self._switch_after is not None and self.answers >= self._switch_after else 1
        edges = calendar.edges(start // MINUTE_MS, end // MINUTE_MS, step, calendar.zone_named(tz))
        if self._most_windows is not None and top is None and len(edges) - 1 > self._most_windows:
            raise too_many(1000)
        known = set() if self._stale and step != "minute" else self._minutes[advertiser]
        windows = [
            {
                "start": format_minute(first),
                "end": format_minute(last),
                "epochs": [epoch],
                "campaigns": {"c1": {}} if any(first <= minute < last for minute in known) else {},
            }
            for first, last in pairwise(edges)
        ]
        self.answers += 1
        self.windows += len(windows)
        return {"advertiser": advertiser, "stale": self._stale, "windows": windows}


async def windows_of(client, advertisers, skip_empty):
    pages = Pages(client, START, END, None, "minute", "Asia/Kolkata", skip_empty)
    answers = [answer async for answer in pages.of(advertisers)]
    assert len(answers) == len(advertisers) * pages.for_each_advertiser
    return [(answer["advertiser"], window) for answer in answers if answer for window in answer["windows"]]


@pytest.mark.parametrize("stale", [False, True])
async def test_skipping_empty_hours_loses_no_minute(stale):
    minutes = {"a": [START, START + 359, START + 360, END - 1], "b": [], "c": [START + 4000]}
    client = Counts(minutes, stale=stale)
    found = [(name, each["start"]) for name, each in await windows_of(client, list(minutes), True) if each["campaigns"]]
    assert found == [(name, format_minute(minute)) for name, own in minutes.items() for minute in own]
    assert stale or client.windows < END - START


async def test_a_switch_at_any_moment_gives_one_epoch_or_an_error():
    outcomes = set()
    for answers in range(28):
        try:
            windows = await windows_of(Counts({"a": []}, switch_after=answers), ["a"], False)
        except Conflict:
            outcomes.add("conflict")
        else:
            assert len(windows) == END - START
            (epoch,) = {window["epochs"][0] for _, window in windows}
            outcomes.add(epoch)
    assert outcomes == {1, 2, "conflict"}


async def halved_windows(client, end, step):
    pages = Pages(client, START, end, None, step, "Asia/Kolkata", False, "sites")
    answers = [answer async for answer in pages.of(["a"])]
    assert len(answers) == pages.for_each_advertiser + pages.extra
    return [window for answer in answers if answer for window in answer["windows"]]


@pytest.mark.parametrize(
    ("end", "step"), [(START + 360, "minute"), (START + 999, "minute"), (END, "hour"), (END, "day")]
)
async def test_a_page_that_no_answer_holds_is_halved_between_windows(end, step):
    whole = await halved_windows(Counts({"a": [START + 5]}), end, step)
    assert await halved_windows(Counts({"a": [START + 5]}, most_windows=3), end, step) == whole


async def test_a_window_that_no_answer_holds_is_named():
    with pytest.raises(Invalid, match=f"window from {format_minute(START)} is too large.*shorter --step"):
        await halved_windows(Counts({"a": []}, most_windows=0), START + 999, "minute")


@pytest.mark.parametrize("end", [START + 360, START + 999])
async def test_a_switch_between_halves_gives_one_epoch_or_an_error(end):
    outcomes = set()
    for answers in range(30):
        try:
            windows = await halved_windows(Counts({"a": []}, answers, most_windows=100), end, "minute")
        except Conflict:
            outcomes.add("conflict")
        else:
            (epoch,) = {window["epochs"][0] for window in windows}
            outcomes.add(epoch)
    assert outcomes == {1, 2, "conflict"}
