"""While only the bulk connection to the leader is dead, a poll with a cursor doesn't wait for it. Bug 971."""

import asyncio

import pytest

from kestrel.log.route import Route, Voter
from kestrel.settings import MINUTE_MS
from tests.serving.site import request, running_site
from tests.serving.test_channel import on_virtual_clock
from tests.serving.test_without_quorum import as_replica
from tests.serving.world import START


@pytest.mark.parametrize("is_behind_the_cache", [False, True])
def test_a_replica_at_the_cursor_supplies_exact_windows_within_a_second(tmp_path, monkeypatch, is_behind_the_cache):
    async def story():
        with running_site(tmp_path) as site:
            call, cursor, site.homes = site.call, site.timeline.position, {0: as_replica(site)}
            site.view.routes[0] = Route(0, (Voter("other"),))
            if is_behind_the_cache:
                site.send("newer")

            async def half_cut(node, message, *arguments, bulk=False):
                if bulk and node != "other":
                    await asyncio.Event().wait()
                return await call(node, message, *arguments)

            site.call = half_cut
            query = request(advertiser="a1", from_=(START - 8) * MINUTE_MS, to=(START + 1) * MINUTE_MS, after=cursor)
            done, _ = await asyncio.wait([poll := site.spawn(site.reads.counts(query))], timeout=1)
            assert done, "the poll had no answer after a second"
            assert poll.result().status == 200

    on_virtual_clock(story(), monkeypatch)
