"""A replica takes an archive's large unknown fields from its own log, and pulls only the rest of the file.

They are nine tenths of it. This is only a shortcut: the copy must pass the file's checksum like any other.
"""

from bisect import bisect_right
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from operator import itemgetter
from typing import Any

from kestrel.archive import copied
from kestrel.counting.batches import compressed_extras
from kestrel.errors import Damaged, Unreadable
from kestrel.limits import MIB
from kestrel.log.entry import Entry
from kestrel.timeline.files import FileRef

LEAST_RECORD_BYTES = 80
"""An archive of smaller records is not worth asking for its footer."""
MOST_IN_VAIN_BYTES = 4 * MIB
"""After this much without a page, a log is taken to be another stripe's, or to be past the step."""
_MOST_FOOTER_BYTES = 4 * MIB
_TRAILER_BYTES = 8

Pull = Callable[[int, int], Coroutine[Any, Any, memoryview]]
"""Takes a size and an offset."""
Pieces = list[tuple[int, memoryview]]
"""Parts of a file in order, each after its offset."""


def is_worth_a_try(ref: FileRef) -> bool:
    """Only a step's archive that is not yet published has its records in the log too."""
    is_new = ref.kind == "archive" and not (ref.level or ref.version)
    return is_new and ref.size >= max(MIB, LEAST_RECORD_BYTES * ref.rows)


async def footer_of(ref: FileRef, pull: Pull) -> memoryview | None:
    end = ref.size - _TRAILER_BYTES
    size = int.from_bytes((await pull(_TRAILER_BYTES, end))[:4], "little")
    return await pull(size, end - size) if 0 < size <= min(end, _MOST_FOOTER_BYTES) else None


async def pages_of(ref: FileRef, pull: Pull) -> list[copied.Page]:
    return copied.listed_in(footer) if (footer := await footer_of(ref, pull)) else []


def find(pages: list[copied.Page], logs: Iterable[Iterable[Entry]]) -> Pieces:
    """Blocks. Each log begins with its oldest entry that is not archived."""
    wanted, found = {page.fingerprint for page in pages}, {}
    for entries in logs:
        in_vain = 0
        with suppress(Damaged, Unreadable):  # The log's own readers deal with that.
            for entry in entries:
                in_vain += len(entry.payload)
                for frame in compressed_extras(entry.payload) if entry.events else ():
                    if (fingerprint := copied.fingerprint(frame)) in wanted:
                        found[fingerprint], in_vain = frame, 0
                if len(found) == len(wanted) or in_vain > MOST_IN_VAIN_BYTES:
                    break
    pieces = Pieces()
    for page in pages:
        if page.fingerprint in found:
            pieces += (page.offset, memoryview(page.head)), (page.offset + len(page.head), found[page.fingerprint])
    return pieces


async def read(ref: FileRef, pieces: Pieces, pull: Pull, size: int, start: int) -> memoryview:
    """It pulls at most one range: all but the pieces with which this part of the file begins and ends."""
    end = min(start + size, ref.size)
    first, last = (bisect_right(pieces, at, key=itemgetter(0)) for at in (start, end - 1))
    near, leading, trailing = pieces[max(0, first - 1) : last], [], []
    for offset, piece in near:
        if offset <= start < offset + len(piece):
            leading.append(piece[start - offset : end - offset])
            start += len(leading[-1])
    for offset, piece in reversed(near):
        if start <= offset < end <= offset + len(piece):
            trailing.append(piece[: end - offset])
            end = offset
    pulled = [await pull(end - start, start)] if start < end else []
    return memoryview(b"".join([*leading, *pulled, *reversed(trailing)])) if leading or trailing else pulled[0]
