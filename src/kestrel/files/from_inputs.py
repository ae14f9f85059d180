"""A replica holds the archives that a merge has spliced, so it pulls only the new file's footer.

The copy's checksum decides, as ever. If it fails, the whole file is pulled.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from kestrel.archive.ancestry import inputs_among
from kestrel.archive.parquet import MAGIC, footer_start, origin_in
from kestrel.errors import Damaged
from kestrel.limits import MIB
from kestrel.storage.reader import read_cold
from kestrel.storage.store import FileStore, partition_of_file
from kestrel.timeline.files import FileRef

LEAST_BYTES = 4 * MIB


class Stretch(NamedTuple):
    """An input's row groups, and where they lie in the new file."""

    path: Path
    start: int
    end: int


def is_worth_a_try(ref: FileRef) -> bool:
    """Once a merge is published, its inputs go."""
    return ref.kind == "archive" and ref.level > 0 and not ref.version and ref.size >= LEAST_BYTES


def find(store: FileStore, ref: FileRef, footer: memoryview) -> list[Stretch]:
    """Blocks. Empty unless files of this node fill the new one exactly, up to its footer."""
    partition, stretches, at = partition_of_file(ref.name), [], len(MAGIC)
    with suppress(OSError, ValueError):
        origin = origin_in(footer)
        here = (f"{partition}/{name}" for name in os.listdir(store.root / str(partition)))
        for path in map(store.path, inputs_among(origin, here) if origin else ()):
            with path.open("rb") as file:
                stretches.append(Stretch(path, at, at := at + footer_start(file) - len(MAGIC)))
            if at + len(footer) + 4 + len(MAGIC) == ref.size:
                return stretches
    return []


def read(stretches: list[Stretch], start: int, end: int) -> bytes:
    """Blocks. A range of the new file, before its footer."""
    pieces: list[bytes | memoryview] = [MAGIC[start:]]
    for each in stretches:
        if (low := max(start, each.start)) < (high := min(end, each.end)):
            with suppress(OSError), each.path.open("rb", buffering=0) as file:
                pieces.append(read_cold(file.fileno(), high - low, low - each.start + len(MAGIC)))
    if len(data := b"".join(pieces)) != end - start:
        raise Damaged("an input of the merge can't be read here")
    return data
