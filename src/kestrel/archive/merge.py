"""Merges blocks in key order, holding only a few pages of each."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator

import numpy as np

from kestrel.archive.series import Series

PIECE_ROWS = 500_000


def merge_pages(sources: Iterable[Iterator[Series]], combine: np.ufunc, scale: float = 1) -> Iterator[Series]:
    """Each source gives pages in key order. So do the pieces that come out, and no two of them share a key."""
    pages = [filter(len, source) for source in sources]
    heads = {source: head for source in pages if (head := next(source, None))}
    ready: list[Series] = []
    rows = 0
    while heads:
        source = min(heads, key=lambda each: heads[each].keys[-1])
        complete = heads[source].keys[-1]
        ready.append(heads.pop(source))
        rows += len(ready[-1])
        if rows >= scale * PIECE_ROWS:
            # No source has anything up to `complete` beyond the page that it is at.
            for other, head in list(heads.items()):
                cut = bisect_right(head.keys, complete)
                ready.append(head.cut(0, cut))
                del heads[other]
                if rest := head.cut(cut, len(head.keys)) or next(other, None):
                    heads[other] = rest
            yield Series.merge(ready, combine)
            ready, rows = [], 0
        if following := next(source, None):
            heads[source] = following
    if ready:
        yield Series.merge(ready, combine)
