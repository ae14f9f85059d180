"""A follower leaves the last of its disk for checkpoints, since only those free its log."""

from kestrel.limits import FREE_DISK_BYTES, LOG_RESERVE_BYTES
from kestrel.log import timing
from kestrel.log.entry import Entry
from kestrel.log.leader import Leader
from kestrel.log.timing import Now
from tests.log.test_mending import ENTRIES, Log, replica, talk


class Trio:
    def __init__(self):
        self.replicas, self.now = {name: replica(name, f"{name}1", Log([*ENTRIES])) for name in "abc"}, 0.0
        self.a, self.c = self.replicas["a"], self.replicas["c"]
        self.a.leader = Leader(self.a, Now(0, 0), {})
        self.talk(1)
        self.c.room = lambda: 2 * LOG_RESERVE_BYTES

    def talk(self, seconds):
        talk(self.replicas, seconds, self.now)
        self.now += seconds

    def send_events(self, seconds):
        for _ in range(int(seconds * 4)):
            self.a.leader.append(Now(self.now, 0), 0, b"event", 1, events=True)
            self.talk(0.25)


def events_in(log) -> list[Entry]:
    return [entry for entry in log.entries if entry.events]


def test_it_takes_no_events_while_the_others_commit_and_catches_up_once_it_has_room():
    trio = Trio()
    trio.send_events(10)
    assert trio.a.commit >= events_in(trio.a.log)[-1].last and not events_in(trio.c.log)
    trio.c.room = lambda: FREE_DISK_BYTES
    trio.talk(1)
    assert events_in(trio.c.log) == events_in(trio.a.log)


def test_it_takes_them_if_nothing_can_be_committed_without_it():
    trio = Trio()
    del trio.replicas["b"]
    trio.send_events(1)
    trio.talk(timing.NOT_SAVING + 1)
    assert trio.a.commit >= events_in(trio.a.log)[-1].last


def test_even_then_it_leaves_the_room_for_a_checkpoint():
    """Bug 2270."""
    trio = Trio()
    trio.c.room = lambda: LOG_RESERVE_BYTES + 12 - sum(len(entry.payload) for entry in events_in(trio.c.log))
    del trio.replicas["b"]
    for _ in range(4):
        trio.send_events(0.25)
        trio.talk(timing.NOT_SAVING + 1)
    assert len(events_in(trio.c.log)) == 2 and trio.c.room() >= LOG_RESERVE_BYTES
