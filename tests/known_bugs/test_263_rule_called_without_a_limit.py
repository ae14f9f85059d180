"""A process calls each custom rule once when it first meets it, and nothing limits that call."""

import subprocess
import sys

from tests.known_bugs.expecting import known_bug, require

STARTING = """
import os
from kestrel.counting.custom import rule
from kestrel.counting.definition import supports_all
from kestrel.counting.epoch import Epoch, Rules

@rule("ends", fields={"user": str})
def ends(events):
    os._exit(7)

supports_all([Epoch(2, Rules(custom={"ends": {}}))])
"""


@known_bug("the call is made outside the sandbox")
def test_a_rule_that_never_returns_leaves_a_starting_process_alone():
    status = subprocess.run([sys.executable, "-c", STARTING]).returncode
    assert status in (0, 7)
    require(not status, "the rule took the process with it")
