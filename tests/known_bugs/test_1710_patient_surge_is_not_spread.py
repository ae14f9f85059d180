"""Senders that wait out each refusal hide most of a surge from the coordinator."""

from kestrel.cluster.reports import PartitionReport
from kestrel.control.spreading import need_of
from kestrel.limits import MIB
from tests.control.test_spreading import changes
from tests.known_bugs.expecting import known_bug, require


@known_bug("a log counts as short of room only once it refuses a third of its events")
def test_a_log_that_keeps_refusing_a_seventh_of_its_events_is_spread():
    """The share is that of the run which showed the bug. The leader's half core is assumed."""
    report = PartitionReport(partition=0, term=1, cores=0.5, bytes_per_s=17 * MIB)
    need = need_of(report, refused_bytes_per_s=3 * MIB, is_cramped=True)
    require(changes((600, need.cores)), f"it is taken to need {need.cores:.2f} cores, and keeps one log")
