"""Which clients' clocks confirm a long gap, and who gets to know them."""

import asyncio
from email.utils import formatdate
from types import SimpleNamespace

from kestrel.errors import Unreachable
from kestrel.ingest.stated_clocks import ClientClocks, Stated, StatedClocks
from kestrel.log.timing import Now
from tests.storage.waiting import until

LOG, HOUR = 1_800_000_000_000, 3_600_000


def at(seconds):
    """The nodes' clocks are three hours past the log."""
    return Now(seconds, LOG + 3 * HOUR + 1000 * seconds)


def confirms(clients, seconds):
    clients.hear(Stated(client_ms=at(seconds).wall_ms), LOG, at(seconds))
    return clients.confirm(at(seconds).wall_ms, LOG, at(seconds))


def test_a_client_that_shares_the_nodes_clock_confirms_nothing_while_another_has_spoken_against_it():
    """Bug 1022."""
    (clients := ClientClocks()).hear(Stated(client_ms=at(0).wall_ms, behind_ms=(LOG + 60_000,)), LOG, at(0))
    assert [confirms(clients, seconds) for seconds in (1, 3000, 3601)] == [False, False, True]


def test_a_clock_that_is_far_behind_the_log_speaks_against_nothing():
    (clients := ClientClocks()).hear(Stated(behind_ms=(1000, LOG - HOUR)), LOG, at(0))
    assert confirms(clients, 1) and not clients.contradiction(LOG, at(1))


def test_a_stated_clock_holds_events_back_only_while_all_refused_senders_are_far_behind():
    (clients := ClientClocks()).hear(Stated(far_behind=True, behind_ms=(LOG,)), LOG, at(0))
    assert [clients.contradiction(LOG, at(seconds)) for seconds in (5, 61)] == [LOG + 5000, at(61).wall_ms]
    clients.hear(Stated(far_behind=True, alike=True, behind_ms=(LOG + 70_000,)), LOG, at(70))
    assert clients.contradiction(LOG, at(71)) == at(71).wall_ms


async def test_a_stated_time_reaches_most_replicas_so_that_no_crash_forgets_it():
    """Bug 2022."""
    up, told = {"n0"}, set()

    async def call(name, *_):
        if name not in up:
            raise Unreachable(name)
        told.add(name)

    view = SimpleNamespace(routes={0: SimpleNamespace(nodes=("n0", "n1", "n2"))})
    task = asyncio.create_task((clocks := StatedClocks(view, SimpleNamespace(call=call))).run())
    clocks.note_any_client(formatdate())
    await until(lambda: told)
    up.add("n2")
    await until(lambda: told == up)
    task.cancel()
