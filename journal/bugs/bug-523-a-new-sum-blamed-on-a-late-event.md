# Bug 523: a replay's new sum was blamed on a late event

Found by a model that wrote none of the code.

**How it showed.** A replay summed another field, one late event came, and the adjustment named only `amendment`.

**Cause.** Only counts decided whether a replay had left a campaign alone.

**Fix.** The fields that the billed and the present epochs sum are compared minute by minute, for the campaign's own types.

**What failed.** The first version listed `epoch` for every campaign with an `of_sum`, also if the replay had changed nothing of it.

**Cost.** Such an adjustment reads its pinned epochs, as the comparison of duplicates already did. It was not timed.

**Test.** `tests/measures/test_replayed_sums.py`
