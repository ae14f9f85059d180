"""What must go on beside an overload: neighbours' events, and a standby's catching up."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.counting.fold import Fold
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.state import State
from kestrel.load.credits import BACKLOGGED_BYTES, Credits
from kestrel.log.entry import Entry
from kestrel.log.leader import Leader
from kestrel.log.messages import Fitness
from kestrel.log.peer import Peer
from kestrel.partition.admission import pressure
from kestrel.settings import Settings
from tests.counting.traffic import MINUTE, event, rows_of


@pytest.mark.parametrize(("share", "credit"), [(0.3, limits.QUEUED_BYTES_PER_PARTITION), (0.45, BACKLOGGED_BYTES)])
def test_a_backlog_of_archiving_cuts_credit_before_the_leader_refuses_anyones_events(share, credit):
    load, credits = pressure(0, int(share * limits.UNARCHIVED_BYTES), 0, ""), Credits()
    credits.is_backlogged = load.is_backlogged
    assert load.level < 0.5 and credits.of("gateway") == credit


def test_the_backlog_of_an_import_has_late_events_refused_and_cuts_nobodys_credit():
    load = pressure(0, int(0.55 * limits.UNARCHIVED_BYTES), 0, "", late_share=0.9)
    assert 0.5 <= load.level < 1 and not load.is_backlogged


@pytest.mark.parametrize(("late_share", "refuses_all"), [(0.9, False), (0.1, True)])
def test_windows_that_wait_behind_an_import_have_only_late_events_refused(late_share, refuses_all):
    """Bug 1403."""
    load = pressure(0, limits.UNARCHIVED_BYTES // 4, 2 * limits.CLOSING_LAG_MS, "", late_share=late_share)
    assert load.level >= 0.5 and (load.level >= 1) == refuses_all and load.reason.startswith("closing:")


def test_a_standby_catches_up_although_more_than_a_slice_arrives_between_its_turns():
    state, entries, turns = State(Settings(), None), [], []
    rebuild, rows = Rebuild(state), rows_of([event(id=f"e{number}") for number in range(10)])

    def arrive(count):
        for _ in range(count):
            entries.append(entry := Entry(state.position + 1, 10, MINUTE * 60_000, True, rows))
            state.apply(entry)

    async def rest(events):
        turns.append(events)
        assert len(turns) < 100
        arrive(3)

    arrive(50)
    log = SimpleNamespace(base=0, read=lambda position, most: entries[position // 10 :][: most >> 18])
    asyncio.run(rebuild.catch_up(Fold(Settings()), log, rest, lambda: False))
    assert state.fold is not None and turns[0] == 10
    assert turns.count(0) > len(turns) / 2, "it rested although it was gaining too little"


@pytest.mark.parametrize("trouble", [None, Fitness.AILING, Fitness.FULL], ids=["silent", "ailing", "full"])
def test_a_standby_keeps_its_fold_unless_it_is_out_of_room_and_the_other_is_warm(trouble):
    placed = SimpleNamespace(nodes=("a", "b", "c"))
    replica, peers = SimpleNamespace(node="a", plan=placed, route=placed, saturated=False), {n: Peer(n) for n in "bc"}
    leader = SimpleNamespace(replica=replica, standbys="bc", peers=peers)
    voting, peers["b"].fitness = peers if trouble else {"c": peers["c"]}, trouble or Fitness.FIT
    Leader._choose_standbys(leader, voting)
    assert leader.standbys == ("b", "c")
    peers["c"].warm = True
    for fitness in trouble or Fitness.FIT, Fitness.AILING:
        peers["b"].fitness = fitness
        Leader._choose_standbys(leader, voting)
        assert leader.standbys == (("c",) if trouble is Fitness.FULL else ("c", "b"))
    peers["b"].fitness = Fitness.FIT
    Leader._choose_standbys(leader, voting)
    assert leader.standbys == ("c", "b")
