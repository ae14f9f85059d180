"""Counts the stripes' archived events of the open windows again: under new rules, or once their counts are in doubt."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa
from xxhash import xxh32_intdigest

from kestrel.archive import packing
from kestrel.counting.definition import Counter
from kestrel.counting.guarded import DefinitionFailed
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.lost_files import fold_without
from kestrel.slowpath.striped_counting import count_striped
from kestrel.slowpath.untried import at_fault, exempt
from kestrel.storage.store import FileStore, Unfetchable
from kestrel.stripes.host import Host
from kestrel.timeline.records import Recounted
from kestrel.timeline.stripes import Tally

DUTY = "recounting stripes"
RECORD_ROWS, RECORD_BYTES = 32_768, 3 << 20
"""Every replica of the home loads a record's rows in one turn of its loop."""


async def recount_stripes(node: Host, partition: Home) -> bool:
    """A duty. It does one minute at a time."""
    timeline, spread = partition.timeline, partition.timeline.spread
    if is_pending := spread.current.is_whole:
        if spread.pending.is_whole or not (timeline.pending and timeline.pending.screened):
            return False
        tally, schedule = spread.pending, [(0, timeline.pending.epoch)]
    else:
        tally, schedule = spread.current, list(timeline.fold_schedule())
    if spread.rounds and spread.rounds[0].position <= tally.since:
        await partition.archive_stripes(tally.since)
        return True
    start = max(tally.owed_from, timeline.closed_until if is_pending else timeline.exact_until)
    starts = [file.start for file in timeline.foldable(start) if file.share and file.first <= tally.since]
    if not starts:
        return await partition.propose(Recounted(is_pending, tally, END_OF_TIME, b""))
    start = max(start, min(starts))
    try:
        counts = await count_striped(node, timeline, schedule, range(start, start + 1), tally.since)
    except Unfetchable as error:
        if not is_pending:  # New rules can wait for the file, but windows without counts should not.
            await fold_without(node.files.fetch, partition, error.names, partition.replica.route.nodes)
        raise
    except DefinitionFailed as error:
        if not is_pending:
            exempt(partition, at_fault(timeline, error))
        raise
    lowest = tally.hashed if start == tally.owed_from else 0
    for piece, hashed in await node.workers.run("recount", cut_by_hash, counts, lowest):
        record = Recounted(is_pending, tally, start + (not hashed), piece, hashed)
        if not await partition.propose(record):
            break
        tally = Tally(tally.since, record.until, hashed)
    return True


def cut_by_hash(_: FileStore, counts: Sequence[bytes], lowest: int) -> list[tuple[bytes, int]]:
    """A worker's job. Adds up a minute's counts, and cuts the rows whose names have that hash or a higher one.

    Each piece comes with the hash at which the next begins, or 0. So any leader can go on where another has stopped.
    """
    total = Counter()
    for each in counts:
        packing.load(each, total)
    table = total.table(dictionaries=True).combine_chunks()
    names = table["campaign"].combine_chunks()
    of_names = map(xxh32_intdigest, names.dictionary.cast(pa.binary()).to_pylist())
    hashes = np.fromiter(of_names, np.int64).take(names.indices.to_numpy())
    order = hashes.argsort(kind="stable")
    hashes = hashes.take(order)
    rows = min(RECORD_ROWS, 1 + len(table) * RECORD_BYTES // max(1, table.nbytes))
    inner = sorted({each for each in hashes[rows::rows].tolist() if each > lowest})
    cuts = hashes.searchsorted([lowest, *inner, 2**32])
    pieces = (table.take(order[start:end]) for start, end in pairwise(cuts))
    packed = (packing.pack(packing.trim(piece)) if len(piece) else b"" for piece in pieces)
    return list(zip(packed, [*inner, 0], strict=True))
