"""A custom rule that hangs on some events, and is too slow for others only now and then."""

import contextlib
import random
from collections import deque
from unittest.mock import patch

from kestrel.counting.custom import rule
from kestrel.counting.epoch import PLUGIN
from kestrel.counting.sandbox import Fault, Trial
from kestrel.limits import RULE_OPEN_S
from tests.simulator.loop import OWNER
from tests.simulator.oracle import Broken

NAME = "simulated"
AGENTS = ["human"] * 12 + ["bot"] * 4 + ["slow bot"] * 3 + ["poison", "odd"]


def is_injected(seed):
    return seed % 32 >= 24


@rule(NAME, fields={"user_agent": str, "id": str})
def simulated(events):
    agents = events["user_agent"].to_pylist()
    if "poison" in agents:
        OWNER.get().fail(Broken("P5: a custom rule hung outside its sandbox"))
    if "odd" in agents:
        raise ValueError("an odd agent")
    return [agent in ("bot", "slow bot") for agent in agents]


class Sandbox:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def bind(self, epoch, caps):
        return None

    def attempt(self, name, parameters, table, seconds):
        agents = [] if name.startswith(PLUGIN) else table["user_agent"].to_pylist()
        if "poison" in agents or ("slow bot" in agents and seconds < RULE_OPEN_S and self.random.random() < 0.5):
            return Trial(self.random.choice(list(Fault)))
        return Trial(None, raised=[row for row, agent in enumerate(agents) if agent == "odd"])

    def open(self, name, parameters):
        return Trial(None)


@contextlib.contextmanager
def sandboxed(seed):
    """Some seeds have so little patience that the rule is suspended."""
    patience = 4 if seed % 4 >= 2 else 1000
    with (
        patch("kestrel.counting.screening._sandbox", Sandbox(seed)),
        patch("kestrel.counting.screening._known", deque(maxlen=4)),
        patch("kestrel.partition.screen.FAILED_CALLS", patience),
        patch("kestrel.slowpath.replay.FAILED_CALLS", patience),
    ):
        yield
