from types import SimpleNamespace

import pytest

from kestrel.cluster.config import Role
from kestrel.cluster.records import Member
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.control import advice
from kestrel.control.messages import CheckIn
from kestrel.control.placement import Condition
from kestrel.control.roster import PROBATION_S, Roster
from kestrel.control.status import ReplicaStatus


def roster_of(count):
    roster = Roster(gone_after_s=60)
    for index in range(count):
        roster.enrol(Member(f"n{index}", "", "", f"m{index}", tuple(Role)), now=0)
    return roster


def live(roster, start, end, speaking, run="first"):
    for now in range(start, end):
        for index in speaking:
            roster.hear(CheckIn(f"n{index}", run, NodeReport()), 1.0, now)
        roster.review(now)


def test_silence_means_down_and_then_gone():
    roster = roster_of(3)
    live(roster, 0, 5, [0, 1, 2])
    live(roster, 5, 15, [0, 1])
    assert roster.health("n2") == "down" and not roster.hosts(15)[2].retired
    live(roster, 15, 70, [0, 1])
    assert roster.health("n2") == "gone" and roster.hosts(70)[2].retired
    live(roster, 70, 71, [0, 1, 2])
    assert roster.health("n2") == "up" and roster.hosts(71)[2].condition == Condition.SUSPECT


@pytest.mark.parametrize(("orderly", "condition"), [(True, Condition.FIT), (False, Condition.SUSPECT)])
def test_only_restarts_without_notice_lengthen_probation(orderly, condition):
    roster = roster_of(1)
    for now in range(0, 60, 10):
        roster.hear(CheckIn("n0", f"run {now}", NodeReport()), 1.0, now)
        roster.hear(CheckIn("n0", f"run {now}", NodeReport(), leaving=orderly), 1.0, now + 8)
    roster.hear(CheckIn("n0", "last", NodeReport()), 1.0, 60)
    assert roster.hosts(60)[0].condition == Condition.SUSPECT
    assert roster.hosts(60 + PROBATION_S)[0].condition == condition


def test_a_new_coordinator_of_thousands_gives_them_time_to_report():
    roster = roster_of(3000)
    roster.review(30)
    assert {host.condition for host in roster.hosts(30)} == {Condition.UNKNOWN}


def test_a_partition_whose_leader_has_not_reported_is_not_said_to_be_served():
    roster = roster_of(3)
    silent = PartitionReport(partition=0, waiting="the leader is silent")
    roster.hear(CheckIn("n2", "first", NodeReport(partitions=(silent,))), 1.0, 0)
    states = {"n0": "unknown", "n1": "unknown", "n2": "joining"}
    replicas = [ReplicaStatus(node=name, state=state, position=0) for name, state in states.items()]
    partition = SimpleNamespace(
        partition=0, state="unknown", leader=None, replicas=replicas, lag_ms=0, closing_lag_ms=0
    )
    [problem] = advice.about_partition(partition, roster, set())
    assert problem.what.startswith("may be unavailable") and problem.what.endswith("n2: the leader is silent")


def test_a_coordinator_that_hears_few_is_slow_to_write_off_the_rest():
    roster = roster_of(9)
    live(roster, 0, 200, [0])
    assert not roster.hears_most and roster.health("n1") == "down"
    live(roster, 200, 400, [0])
    assert roster.health("n1") == "gone"


def test_the_coordinators_own_pause_counts_against_nobody():
    roster = roster_of(3)
    live(roster, 0, 5, [0, 1, 2])
    roster.excuse(100, now=105)
    roster.review(105)
    assert roster.health("n1") == "up"


def test_probation_grows_while_a_node_flaps():
    roster = roster_of(1)
    probations = []
    for restart in range(5):
        live(roster, 10 * restart, 10 * restart + 10, [0], run=str(restart))
        probations.append(roster.records["n0"].suspect_until - 10 * restart)
    assert probations[1:] == [PROBATION_S * times for times in (1, 2, 4, 8)]


def test_a_takeover_and_the_restart_after_it_are_one_failure():
    roster = roster_of(1)
    live(roster, 0, 10, [0])
    roster.blame("n0", 10)
    live(roster, 10, 40, [])
    live(roster, 40, 41, [0], run="second")
    assert roster.records["n0"].failures == 1


def test_a_full_disk_ends_leadership_but_not_the_voter():
    roster = roster_of(1)
    roster.hear(CheckIn("n0", "first", NodeReport(disk_free_bytes=1000, disk_total_bytes=2**40)), 1.0, 0)
    (host,) = roster.hosts(0)
    assert host.condition == Condition.LEAVING and not host.retired


def test_nodes_with_older_time_zones_are_reported():
    roster = roster_of(4)

    def problems(*versions):
        for index, version in enumerate(versions):
            roster.hear(CheckIn(f"n{index}", "first", NodeReport(tzdata=version)), 1.0, 0)
        return advice.about_nodes(roster, dict.fromkeys(roster.records, "up"), (), 0)

    assert problems("2026a", "2026a", "2026a") == []
    (problem,) = problems("2026a", "2025b", "2026a")
    assert (problem.severity, problem.subject) == ("warning", "node n1")
    assert "2025b" in problem.what and "2026a" in problem.what
