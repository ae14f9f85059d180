"""An order is refused if a custom rule in it takes over a quarter of a second to load."""

from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require

PLUGIN = """
import functools, time
import pyarrow.compute as pc
from kestrel.counting.custom import rule

@functools.cache
def listed():
    time.sleep(2)
    return "bot"

@rule("listed", fields={"user": str})
def is_listed(events):
    return pc.equal(events["user"], listed())
"""


@known_bug("an order's check gives a rule no time to load", strict=False)
def test_it_is_taken(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "slow.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "slow")
    reply = start_cluster(*QUICK).post("/v1/epochs", {"rules": {"custom": {"listed": {}}}})
    require(reply.status == 202, reply.body)
