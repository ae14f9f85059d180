"""Which archives a merged file descends from. That tells what it holds, even if the log has forgotten the merges.

`Origin.ancestors` has pairs of a minute and some archives' tags. The file holds every record of those archives from
that minute to the end of its own period, apart from those that had expired before `Origin.start`.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from kestrel.archive.parquet import Origin, origin_of
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

_TAG_BYTES = 8


def origin_for(store: FileStore, archives: Sequence[FileRef], position: int, start: int) -> Origin:
    """For the first file that a merge of these archives writes."""
    tags, names_all = {0: b"".join(_tag(file.name) for file in archives)}, True
    for file in archives:
        earlier = origin_of(store.path(file.name))
        names_all &= earlier.names_all if earlier else file.level == 0
        for minute, more in earlier.ancestors if earlier else ():
            tags[minute] = tags.get(minute, b"") + more
    return Origin(position, start, archives[0].share, tuple(tags.items()), names_all)


def following(origin: Origin | None, written: Iterable[FileRef]) -> Origin | None:
    """For the file of a later period. It also vouches that there is no record between the previous file and it."""
    end = max((file.end for file in written), default=0)
    return origin and replace(origin, ancestors=tuple((max(minute, end), tags) for minute, tags in origin.ancestors))


def inherited_from(origin: Origin, archive: FileRef) -> int | None:
    """The first minute from which the file holds that archive's records. None if it names no such ancestor."""
    (tag,) = np.frombuffer(_tag(archive.name), np.uint64)
    minutes = (max(minute, origin.start) for minute, tags in origin.ancestors if tag in np.frombuffer(tags, np.uint64))
    return min(minutes, default=None)


def inputs_among(origin: Origin, names: Iterable[str]) -> Iterator[str]:
    """The merge's inputs in their order, and then earlier ancestors. It ends at the first that is not among these."""
    by_tag, tags = {_tag(name): name for name in names}, dict(origin.ancestors).get(0, b"")
    for start in range(0, len(tags), _TAG_BYTES):
        if (name := by_tag.get(tags[start : start + _TAG_BYTES])) is None:
            return
        yield name


def _tag(name: str) -> bytes:
    return xxh3_64_digest(name.encode())
