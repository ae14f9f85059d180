"""A small answer's steps, without a node or a worker."""

from collections.abc import Callable

from kestrel.counting.fold import Fold
from kestrel.serving.exact import decode_windows, read_sums, source_of
from kestrel.serving.small import Sums, snapshot, write_small
from kestrel.serving.windows import Query
from kestrel.storage.store import FileStore
from kestrel.timeline.timeline import Timeline


def begin_answer(
    store: FileStore, timeline: Timeline, fold: Fold | None, query: Query, csv: bool = False, sums: Sums | None = None
) -> Callable[[], tuple[bytes, int | None]]:
    """Takes the snapshot. The result reads the blocks."""
    layout, known = (sums := sums or Sums()).look_up(timeline.position, timeline, query)
    taken, edges, source = snapshot(timeline, fold, query, layout), [], None
    if not all(known):
        blocks, edges = layout.reading(timeline, known)
        source = source_of(timeline, blocks, edges)

    def finish() -> tuple[bytes, int | None]:
        windows = decode_windows(read_sums(store, source, query.advertiser, query.campaign)) if source else []
        return write_small(store, taken, sums.keep(query, layout, known, dict(zip(edges, windows, strict=False))), csv)

    return finish


def small_answer(
    store: FileStore, timeline: Timeline, fold: Fold | None, query: Query, csv: bool = False, sums: Sums | None = None
) -> tuple[bytes, int | None]:
    return begin_answer(store, timeline, fold, query, csv, sums)()
