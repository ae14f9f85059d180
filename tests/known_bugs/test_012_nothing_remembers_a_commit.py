"""A record was committed, and everything that knew of it has gone back. The takeover should wait."""

from kestrel.log.entry import Progress
from tests.known_bugs.expecting import known_bug, require
from tests.log.test_mending import ENTRIES, ROUTE, Log, replica, talk


def rebooted():
    return {name: replica(name, f"{name}2", Log(ENTRIES)) for name in "abc"}


@known_bug("bugs 12 and 349: disks that all go back, on machines that reboot, pass for a power cut")
def test_disks_that_all_go_back_are_noticed_after_a_reboot():
    require(not talk(rebooted(), 5), "a term was opened without a committed record")


@known_bug("bug 566: a machine that goes back with its memory vouches for its disk")
def test_a_note_that_went_back_with_its_disk_proves_nothing():
    log = Log(ENTRIES)
    log.remembered = lambda: (Progress("b1", ROUTE.term, len(ENTRIES)),)
    replicas = {"b": replica("b", "b2", log), "c": replica("c", "c1", Log(ENTRIES))}
    require(not talk(replicas, 5), "a term was opened without a committed record")
