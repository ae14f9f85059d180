"""The stripes' sums in tiny pieces, as if they had millions of rows, while rules change and nodes fail."""

from unittest.mock import Mock

import pytest

from kestrel.fastpath import striped_counts
from kestrel.stripes import merging, recounting, service
from kestrel.timeline import records
from kestrel.timeline.timeline import EFFECTS
from tests.simulator.run import simulate
from tests.simulator.test_stripes import changing_rules


@pytest.mark.parametrize("seed", [0, 1])
def test_the_promises_hold_when_sums_and_recounts_are_cut_into_pieces(seed, monkeypatch):
    install, recounts, merges = service.install, Mock(wraps=EFFECTS[records.Recounted]), Mock(wraps=merging.merge)
    monkeypatch.setattr(service, "install", lambda node: (install(node), node.spawn(merging.keep_merged(node))))
    monkeypatch.setitem(EFFECTS, records.Recounted, recounts)
    monkeypatch.setattr(merging, "merge", merges)
    monkeypatch.setattr(recounting, "RECORD_ROWS", 1)
    for name, value in {"RECENT_BYTES": 0, "SLICE_ROWS": 1, "UNMERGED_BYTES": 0}.items():
        monkeypatch.setattr(striped_counts, name, value)
    assert simulate(seed, changing_rules, spread=True).oracle.seen["Enforce"]
    assert merges.called and any(call.args[1].hashed for call in recounts.call_args_list)
