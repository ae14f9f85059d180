"""When a read waits for the log's next entry. The simulator checks that this confirms the leader."""

from types import SimpleNamespace

import pytest

from kestrel.load.pace import Pace
from kestrel.serving.riding import is_worth_waiting


@pytest.mark.parametrize(
    ("pace", "idle_ms", "waits"),
    [
        (Pace(busy=0.8), 40, True),
        (Pace(busy=0.5, lost=0.3), 40, True),
        (Pace(busy=0.6), 40, False),
        (Pace(busy=0.1, lost=0.8), 40, False),
        (Pace(busy=0.8), 400, False),
    ],
)
def test_only_on_a_busy_node_whose_log_keeps_getting_entries(pace, idle_ms, waits):
    node = SimpleNamespace(now=lambda: SimpleNamespace(monotonic=0, wall_ms=idle_ms))
    partition = SimpleNamespace(node=node, replica=SimpleNamespace(pace=pace), log=SimpleNamespace(last_time=0))
    assert is_worth_waiting(partition) == waits
