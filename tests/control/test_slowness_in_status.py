"""What status and the log say of a machine that has given up a log, and of a node that is not ready."""

import logging
from types import SimpleNamespace

from kestrel.cluster.reports import NodeReport
from kestrel.control import advice
from kestrel.control.messages import CheckIn
from kestrel.control.pulse import Pulse
from kestrel.control.slowness import HOLD_S, Resource
from kestrel.log.pace import RELAPSE_S, Pace, Pacing
from kestrel.log.route import Route
from tests.control.test_roster import roster_of


def problems(states, planned="n0"):
    roster, route = roster_of(3), Route(0, (), leader="n1", relieved="n0")
    for name in roster.records:
        roster.hear(CheckIn(name, "first", NodeReport()), 1.0, 0)
    view = SimpleNamespace(routes={0: route}, plans={0: SimpleNamespace(nodes=(planned,))})
    states = dict.fromkeys(roster.records, "up") | states
    return advice.about_nodes(roster, states, (), 0, (), [route], advice._stood_in_for(view))


def test_a_slow_machine_stays_listed_while_another_stands_in_for_it():
    (problem,) = problems({})
    assert problem.subject == "node n0" and "was slow, and may still be" in problem.what
    assert problem.what.endswith("partition 0 is now led by n1")
    assert problems({}, planned="n1") == []


def test_a_node_that_waits_for_a_leader_is_not_said_to_be_starting():
    (problem,) = problems({"n2": "starting"}, planned="n1")
    assert problem.what.startswith("not ready") and "starting" not in problem.what


def test_the_log_has_the_figures_by_which_a_log_was_given_up(caplog):
    caplog.set_level(logging.INFO)
    pulse, pacing = Pulse(SimpleNamespace(), SimpleNamespace(listen=lambda *_: None), lambda: None), Pacing()
    assert pulse.slow_for_status([pacing], 0.0) is None
    pacing.measure(slow := Pace(0.3, 0.45, 0.02), slow, 0.1, 1.0)
    pacing.gave_up(2 * RELAPSE_S, 1.0)
    pacing.measure(Pace(), Pace(), 0.0, 2.0)
    said = [pulse.slow_for_status([pacing], now) for now in (2.0, 3.0, 2.0 + HOLD_S)]
    assert said == [Resource.PROCESSOR, Resource.PROCESSOR, None]
    assert caplog.messages == [
        "this machine is slow: it gave up a log when its loop lost 45% of its time, and a wait took 0.020 s",
        "this machine is no longer slow",
    ]
