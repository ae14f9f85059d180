"""Release 0.5.0 can start only from a checkpoint that has all the stripes' counts. So below level 6, each has them."""

from kestrel.fastpath import striped_counts
from kestrel.fastpath.state import State
from kestrel.settings import END_OF_TIME, Settings
from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_many_rows import counts


@known_bug("bugs 542 and 543: until the upgrade is finished, a checkpoint grows with a spread partition's views")
def test_a_checkpoint_of_level_5_leaves_out_a_large_sum(monkeypatch):
    monkeypatch.setattr(striped_counts, "RECENT_BYTES", 0)
    monkeypatch.setattr(striped_counts, "CHECKPOINT_BYTES", 10_000)
    state = State(Settings(), None, 5)
    state.timeline.spread.counted_until = END_OF_TIME
    state.striped.current.add(counts(range(30_000)))
    require((size := len(state.snapshot().state)) < 20_000, f"the checkpoint has {size:,} bytes")
