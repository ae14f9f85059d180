"""One machine's memory of a commit exposes disks that have all gone back, together with the metadata store."""

import pytest
from msgspec.structs import replace

from kestrel.log.entry import COMMITS, Entry, Progress
from kestrel.log.messages import Append
from kestrel.log.route import Loss, Plan, Voter
from kestrel.log.timing import Now
from kestrel.storage.wal import memory
from tests.log.test_mending import ENTRIES, ROUTE, Log, replica, talk

NOW = Now(0, 0)
LATER_TERM = replace(ROUTE, term=3, start=4, change=2)
VACANT = (Voter("a", "a2"), Voter("b"), Voter("c", "c2"))


@pytest.fixture
def notes(tmp_path, monkeypatch):
    monkeypatch.setattr(memory, "FOLDER", tmp_path)
    notes = memory.Memory(tmp_path, "cluster")
    yield notes
    notes.close()


def log_with(notes):
    log = Log(ENTRIES)
    log.remember, log.remembered = lambda progress, keep: notes.write(0, progress, keep), lambda: notes.read(0)
    return log


def gone_back(notes, route=ROUTE, commit=4):
    """Every disk has lost a fourth record, and only the machine of `b` has kept its memory."""
    before = replica("b", "b1", log_with(notes))
    before.receive("a", Append(route, 0, commit, 1.0, [*ENTRIES, Entry(4, 1, 0, False, b"")]), NOW)
    before.poll(NOW)
    replica("b", "short run", log_with(notes)).poll(NOW)
    return {name: replica(name, f"{name}2", log_with(notes) if name == "b" else Log(ENTRIES)) for name in "abc"}


@pytest.mark.parametrize("route", [ROUTE, LATER_TERM], ids=["same term", "later term"])
@pytest.mark.parametrize("torn", [False, True])
def test_a_takeover_waits_for_a_remembered_commit_until_an_operator_gives_it_up(notes, route, torn):
    replicas = gone_back(notes, route)
    for each in replicas.values():
        each.log.torn = torn
    assert not talk(replicas, 5)
    assert "the disks are outdated" in replicas["a"].waiting()
    replicas["a"].plan = Plan(0, ROUTE.nodes, trust_disks_in_term=ROUTE.term)
    opened = talk(replicas, 5, start=5)[0]
    replicas["b"].learn(opened, NOW)
    assert opened.loss.ordered and not replicas["b"].lost_commits and not replicas["b"].remembered_commit


def test_a_record_that_was_only_synced_holds_nothing_up(notes):
    assert talk(gone_back(notes, commit=3), 5)


@pytest.mark.parametrize("route", [ROUTE, LATER_TERM], ids=["same term", "later term"])
def test_a_machine_that_was_not_asked_raises_an_alarm(notes, route):
    late = gone_back(notes, route)["b"]
    late.learn(replace(LATER_TERM, voters=VACANT, loss=Loss(3, 3, 3, 2**32, ordered=False)), NOW)
    assert late.lost_commits


def test_another_cluster_at_the_same_path_has_its_own_commits(notes, tmp_path):
    notes.write(0, Progress(COMMITS, 7, 100), "")
    notes.close()
    other = memory.Memory(tmp_path, "another cluster")
    assert COMMITS not in [note.incarnation for note in other.read(0)]
    other.close()


def test_a_lone_survivor_says_what_may_be_missing():
    alone = replica("b", "b2", Log(ENTRIES))
    alone.log.last_time = 5000
    talk({"b": alone}, 8)
    assert "events that were saved after 1970-01-01T00:00:05.000Z may be missing" in alone.waiting()


@pytest.mark.parametrize("forgotten_term", [3, 4])
@pytest.mark.parametrize("is_lost", [True, False])
def test_a_machine_that_starts_late_tells_its_term_from_another_of_that_number(notes, forgotten_term, is_lost):
    gone_back(notes, route := replace(LATER_TERM, term=forgotten_term))
    route = replace(LATER_TERM, voters=VACANT) if is_lost else route
    late = replica("b", "b3", log_with(notes), route)
    late.learn(replace(route, voters=(route.voters[0], Voter("b", "b3"), route.voters[2]), change=9), NOW)
    late.poll(NOW)
    assert late.lost_commits == is_lost
