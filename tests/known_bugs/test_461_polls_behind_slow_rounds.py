"""A poll of a spread partition gets 503 if its leader lacks CPU so badly that rounds take over 1.5 s."""

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.test_rounds import failed_polls


@known_bug("it waits for the running round, and then for its own")
def test_polls_are_answered_while_each_round_takes_two_seconds(monkeypatch):
    failed = failed_polls(monkeypatch, round_s=2)
    require(not failed, f"{failed} of 40 polls got no counts")
