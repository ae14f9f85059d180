"""A node that shares too few cores with its own workers is named slow, and hands over."""

import pytest

from kestrel.control.pulse import Pulse
from tests.control import test_slowness
from tests.known_bugs.expecting import Broken, known_bug


@known_bug("a loop's waits for a core count as lost time, whoever had the core")
@pytest.mark.parametrize("childrens_share", [0.5, 0.2])
def test_it_is_not_even_named_slow(childrens_share, monkeypatch):
    monkeypatch.setattr(Pulse, "is_ailing", True)  # So that the other test sees the milder verdict too.
    try:
        test_slowness.test_a_node_is_not_slow_for_being_crowded_by_its_own_workers(childrens_share, None, monkeypatch)
    except AssertionError as error:
        raise Broken(str(error)) from error
