"""A worker that has opened a definition ahead of need never runs its hook again."""

import msgspec

from kestrel.counting import opening
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs.opening_ahead import open_all
from tests.counting.test_opening import OPENED, unopened, users  # noqa: F401
from tests.counting.test_plugin_inputs import screen  # noqa: F401

# ruff: noqa: F811


def test_further_rules_under_a_definition_inherit_its_data(screen, tmp_path, monkeypatch):
    bare, ran = Epoch(0, definition=OPENED), tmp_path / "ran"
    hook, plugins = opening.HOOKS[bare.plugin], frozenset([msgspec.json.encode(bare)])
    monkeypatch.setitem(opening.HOOKS, bare.plugin, lambda: (ran.touch(), hook()))
    assert open_all(None, plugins) == plugins
    ran.unlink()
    for number in 2, 3:
        assert screen(Epoch(number, Rules(max_clicks_per_user=number), OPENED), users("u")) == []
    assert not ran.exists()
