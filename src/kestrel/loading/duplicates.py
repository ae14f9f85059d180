"""Finds the rows that will not count because they repeat an id, and among them those that are other events.

The cluster answers for a duplicate as for its original, and judges a late event only after it has answered. So the
loader compares a run's rows with each other, and asks the partitions about the events that they had before it.
"""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting.definition import id_keys
from kestrel.counting.ids import Ids
from kestrel.loading.decoded import Decoded
from kestrel.loading.rejects import EXAMPLES, Rejects
from kestrel.loading.rows import Integers, Mask, Reject
from kestrel.settings import MINUTE_MS, Settings
from kestrel.sources.keys import Keys, keys_of, verdicts
from kestrel.sources.wire import Verdict

REMEMBERED_IDS = 20_000_000
COMPARED_ROWS = 2_000_000
_REASON = "has the id of an event with another campaign, user, time or amount, so it does not count"


class Sent(NamedTuple):
    """Columns with an entry for each row. Files go by their numbers."""

    keys: Keys
    lines: Integers
    files: NDArray[np.int32]
    is_repeat: Mask
    advertisers: pa.DictionaryArray


class Duplicates:
    def __init__(self) -> None:
        self.count = 0
        self.differing = 0
        self.examples: list[tuple[str, int, str]] = []
        """The file, line and id of the first few that repeat a row of this run."""
        self.is_complete = True
        """False once ids were forgotten, to bound memory."""
        self.summed: dict[str, tuple[str, ...]] = {}
        """The fields whose amounts are compared, and for which types."""
        self.held = 0
        self._files: dict[str, int] = {}
        self._sent: list[Sent] = []
        self.set_window(Settings().dedup_window_ms)

    def set_window(self, milliseconds: int) -> None:
        """Forgets all ids."""
        self.window_ms = milliseconds
        self._ids = Ids(Settings(dedup_window_ms=milliseconds))

    def add(self, name: str, lines: Integers, decoded: Decoded, rejected: Collection[int] = ()) -> None:
        """`rejected` holds the indexes of events that were not written."""
        if self._ids.remembered >= REMEMBERED_IDS:
            self.set_window(self.window_ms)
            self.is_complete = False
        columns, lines = decoded.without(rejected), lines[decoded.indexes[~np.isin(decoded.indexes, [*rejected])]]
        is_repeat = self._ids.mark_keys(ids := id_keys(columns), columns.minute)
        if len(found := np.flatnonzero(is_repeat)[: EXAMPLES - len(self.examples)].astype(np.int32)):
            texts = columns.text("id").take(found).to_arrow().to_pylist()
            self.examples += [(name, line, id) for line, id in zip(lines[found].tolist(), texts, strict=True)]
        names = columns.text("advertiser").to_arrow().dictionary_encode()
        files = np.full(len(lines), self._files.setdefault(name, len(self._files)), np.int32)
        self._sent.append(Sent(keys_of(columns, ids[:, 0], self.summed), lines, files, is_repeat, names))
        self.count, self.held = self.count + int(is_repeat.sum()), self.held + len(lines)

    def take(self) -> Sent | None:
        """The rows that were added since the last call. They must then be given to `judge`."""
        sent, held, self._sent, self.held = self._sent, self.held, [], 0
        if not held:
            return None
        *columns, advertisers = zip(*sent, strict=True)
        keys, lines, files, is_repeat = map(np.concatenate, columns)
        return Sent(keys, lines, files, is_repeat, pa.chunked_array(advertisers).combine_chunks())

    def judge(self, sent: Sent, earlier: NDArray[np.uint8] | None, rejects: Rejects) -> None:
        """`earlier` says how each row compares with the cluster's earlier events.

        Real logs repeat an id with another time or user. So a row that is only `ALIKE` is another event only if its
        file lacks the original.
        """
        ids, found = sent.keys["id"], np.zeros(len(sent.lines), np.uint8) if earlier is None else earlier
        self.count += int(np.count_nonzero((found != Verdict.NEW) & ~sent.is_repeat))
        own = np.flatnonzero(np.isin(ids, ids[sent.is_repeat]) & (found == Verdict.NEW))
        found[own] = verdicts(sent.keys[own], sent.keys[own], self.window_ms // MINUTE_MS)
        is_other, alike = found == Verdict.OTHER, np.flatnonzero(found == Verdict.ALIKE)
        in_file = ids + sent.files.astype(np.uint64)
        is_other[alike] = ~np.isin(in_file[alike], in_file[found == Verdict.SAME])
        self.differing += int(is_other.sum())
        for name, file in self._files.items() if is_other.any() else ():
            lines = np.sort(sent.lines[is_other & (sent.files == file)]).tolist()
            rejects.write(name, [Reject(line, _REASON, "") for line in lines])
