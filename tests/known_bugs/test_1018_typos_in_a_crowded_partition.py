"""Bug 1018: beyond 50,000 advertisers in a partition, some mistyped names get zeros without `"known": false`."""

from kestrel.timeline.revisions import ADVERTISERS
from tests.known_bugs.expecting import known_bug, require
from tests.serving.test_crowded_advertisers import NAMES, crowded, known_among, step

TYPOS = [f"advertizer {number}" for number in range(1000)]


@known_bug("names that the list has dropped are kept only in a Bloom filter")
def test_every_typo_is_marked_among_150_000_advertisers():
    timeline = crowded(8)
    for first in range(0, 100_000, 25_000):
        step(timeline, [f"another {number}" for number in range(first, first + 25_000)])
    unmarked = known_among(timeline, TYPOS)
    require(not unmarked, f"{len(unmarked)} of {len(TYPOS)} typos pass for known")


@known_bug("a step names at most 50,000 advertisers, so a full one may have left out any name")
def test_a_typo_is_marked_after_a_step_with_50_000_advertisers():
    step(timeline := crowded(8), NAMES[:ADVERTISERS])
    unmarked = known_among(timeline, TYPOS)
    require(not unmarked, f"{len(unmarked)} of {len(TYPOS)} typos pass for known")
