"""A leader's checkpoint can replace a follower's log just before a new fold reads it."""

from types import SimpleNamespace

from kestrel.counting.fold import Fold
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.state import State
from kestrel.log.entry import Entry
from kestrel.settings import Settings


async def test_the_fold_is_given_up_without_reading_that_log():
    state = State(Settings(), None)
    state.apply(Entry(1, 1, 0, False, b""))
    await Rebuild(state).catch_up(Fold(Settings()), SimpleNamespace(base=7), None, lambda: True)
    assert (state.position, state.fold) == (1, None)
