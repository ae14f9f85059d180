"""What status and the log say of a machine that has given up a log, and of a node that is not ready."""

import logging
from types import SimpleNamespace

from kestrel.cluster.reports import NodeReport
from kestrel.control import advice
from kestrel.control.messages import CheckIn
from kestrel.control.pulse import Pulse
from kestrel.control.roster import NO_LEADING_S
from kestrel.load.pace import Pace
from kestrel.load.slowness import HOLD_S, Resource
from kestrel.log.route import Route
from tests.control.test_roster import roster_of


def problems(states, now=0):
    roster, route = roster_of(3), Route(0, (), leader="n1", relieved="n0")
    for name in roster.records:
        roster.hear(CheckIn(name, "first", NodeReport()), 1.0, 0)
    roster.note_escape("n0", 0)
    states = dict.fromkeys(roster.records, "up") | states
    return advice.about_nodes(roster, states, (), now, (), [route])


def test_a_slow_machine_stays_listed_while_it_gets_nothing_to_lead():
    (problem,) = problems({})
    assert problem.subject == "node n0" and "was slow, and may still be" in problem.what
    assert problem.what.endswith("partition 0 is now led by n1")
    assert problems({}, now=NO_LEADING_S) == []


def test_a_node_that_waits_for_a_leader_is_not_said_to_be_starting():
    (problem,) = problems({"n2": "starting"}, now=NO_LEADING_S)
    assert problem.what.startswith("not ready") and "starting" not in problem.what


def test_the_log_has_the_figures_by_which_a_log_was_given_up(caplog):
    caplog.set_level(logging.INFO)
    pulse = Pulse(SimpleNamespace(), SimpleNamespace(listen=lambda *_: None), lambda: None)
    assert pulse.slow_for_status(0.0) is None
    pulse.meter.lasting = Pace(0.3, 0.45, 0.02, 0.1)
    pulse.gave_up_log(1.0)
    said = [pulse.slow_for_status(now) for now in (2.0, 3.0, 2.0 + HOLD_S)]
    assert said == [Resource.PROCESSOR, Resource.PROCESSOR, None]
    assert caplog.messages == [
        "this machine is slow: it gave up a log when its loop lost 45% of its time (10% in waits for a core), "
        "and a wait took 0.020 s",
        "this machine is no longer slow",
    ]


def test_a_machine_that_keeps_giving_up_logs_gets_none_to_lead_for_ever_longer():
    roster, now = roster_of(3), 0.0
    for barred_s in NO_LEADING_S, 2 * NO_LEADING_S, 4 * NO_LEADING_S:
        roster.note_escape("n0", now)
        roster.note_escape("n0", now + 1)
        now += barred_s
        assert roster.hosts(now - 1)[0].was_slow and not roster.hosts(now)[0].was_slow
    assert not roster.records["n0"].failures
