"""Reading a large view leaves the leader's loop free: no turn unpacks or renders more than one window."""

import asyncio
import json
from collections import Counter

import pytest

from kestrel.counting import tallies
from kestrel.counting.epoch import Epoch
from kestrel.counting.shelf import Shelf
from kestrel.counting.tallies import Tallies
from kestrel.errors import Invalid
from kestrel.serving import publish, streaming
from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query, Top
from kestrel.settings import MINUTE_MS
from tests.serving.site import running_site
from tests.serving.world import START, World

KEYS = 4000
MINUTES = range(START - 2, START + 2)


@pytest.fixture(params=["in tallies", "shelved"])
async def site(request, tmp_path, monkeypatch):
    monkeypatch.setattr(streaming, "BYTES_PER_S", 2**40)
    if request.param == "shelved":
        monkeypatch.setattr(tallies, "VIEW_BYTES", (0, 0))
    world = World(tmp_path, 1)
    world.timeline.schedule = [(0, Epoch(1, views={"sites": ("site", "campaign")}))]
    with running_site(tmp_path, world) as site:
        site.view.level = world.timeline.level
        for minute in MINUTES:
            send(site, "all", minute, range(KEYS))
        yield site


def send(site, name, minute, keys):
    shared = {"type": "impression", "advertiser": "wide", "time": minute * MINUTE_MS}
    site.world.accept([{"id": f"{name}{minute}.{n}", "campaign": f"c{n % 2}", "site": f"s{n}"} | shared for n in keys])


@pytest.fixture
async def turns(site, monkeypatch):
    """For each turn of the loop, how many windows it has packed, loaded and rendered."""
    counts = [Counter()]

    def count_calls(owner, name):
        real = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: (counts[-1].update([name]), real(*arguments))[1])

    async def count_turns():
        while True:
            counts.extend([Counter()] if counts[-1] else [])
            await asyncio.sleep(0)

    for each in (Shelf, "_pack"), (Tallies, "_load"), (Tallies, "render_view"):
        count_calls(*each)
    site.spawn(count_turns())
    return counts


def shown(site):
    windows = {window["start"]: window for message in site.messages() for window in message["windows"]}
    return sum(row["impressions"] for window in windows.values() for row in window["rows"])


@pytest.mark.parametrize("narrowed", [{}, {"campaign": "c0"}])
async def test_a_stream_is_rendered_one_window_at_a_time(site, turns, narrowed):
    await site.open_stream("wide", view="sites", from_=MINUTES[0] * MINUTE_MS, **narrowed)
    await site.until(lambda: shown(site) == len(MINUTES) * KEYS // (1 + len(narrowed)))
    assert max(count for turn in turns for count in turn.values()) == 1


async def test_a_message_shows_one_position_although_events_come_while_it_is_rendered(site, monkeypatch):
    render, totals = Tallies.render_view, {site.timeline.position: len(MINUTES) * KEYS}

    def interrupted(*arguments):
        send(site, f"more{len(totals)}", MINUTES[-1], [0])
        totals[site.timeline.position] = max(totals.values()) + 1
        return render(*arguments)

    monkeypatch.setattr(Tallies, "render_view", interrupted)
    await site.open_stream("wide", view="sites", from_=MINUTES[0] * MINUTE_MS)
    await site.until(site.messages)
    assert shown(site) == totals[site.messages()[-1]["cursor"]]


async def test_a_stream_whose_keys_are_too_long_for_a_reply_is_refused(site, monkeypatch):
    monkeypatch.setattr(publish, "STREAMED_BYTES", len(MINUTES) * KEYS * publish.SHORTEST_ROW_BYTES)
    with pytest.raises(Invalid, match="a stream holds at most"):
        await site.open_stream("wide", view="sites", from_=MINUTES[0] * MINUTE_MS)


async def test_a_read_leaves_the_unpacking_to_its_worker(site, turns, monkeypatch):
    read, before_worker = site.read, []
    monkeypatch.setattr(site, "read", lambda *job: (before_worker.append(sum(turns, Counter())), read(*job))[1])
    query = Query("wide", None, [MINUTES.start, MINUTES.stop], True, Top(1), view="sites")
    window = json.loads(bytes((await site.handlers[ReadCounts](ReadCounts(query, False, partition=0))).windows))
    assert [each["impressions"] for each in (*window["rows"], window["other"])] == [4, 4 * (KEYS - 1)]
    assert before_worker == [{}]
