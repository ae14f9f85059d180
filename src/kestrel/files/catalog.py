"""A leader's index of its partition's files by holder, which follows the timeline record by record."""

from __future__ import annotations

import asyncio
import secrets
import time
from collections import OrderedDict, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from kestrel.files.holdings import Assign, Assigned
from kestrel.limits import MIB
from kestrel.log.route import COPIES
from kestrel.timeline import records
from kestrel.timeline.files import FileRef
from kestrel.timeline.table import FileTable

LARGE_BYTES = 8 * MIB
"""New files that have this much together are published with little wait for their third copies."""
_RETIRED_REMEMBERED = 65_536
_FILES_IN_ASSIGN = 1024

Names = dict[str, None]


@dataclass(slots=True)
class Holder:
    """What one node must hold, and how much of that it has been told."""

    names: Names = field(default_factory=dict)
    untold: Names = field(default_factory=dict)
    serial: int = 0
    missing: set[str] = field(default_factory=set)
    full: bool = False
    owed: int = 0
    """Files that it is to be given, apart from mere moves to history nodes."""
    silent: bool = False
    """The last call failed."""
    doubted: bool = False
    """It has not answered since something gave cause to ask, so none of its copies can be counted on."""
    due: float = 0.0
    """When to call it next if nothing changes, so that it can say if it has restarted."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Each message builds on the one before."""


class Catalog:
    """Its long lists of names are dictionaries, since the garbage collector would walk through sets."""

    def __init__(self, partition: int) -> None:
        self.files: dict[str, FileRef] = {}
        self.holders: dict[str, Holder] = {}
        self.retired: OrderedDict[str, None] = OrderedDict()
        self.published: dict[str, float] = {}
        """When each file appeared, if that was under this leader."""
        self.arriving: dict[str, float] = {}
        """When each such file appeared, if it had only two copies. The file replicator clears it."""
        self.changed: Names = {}
        """For the file replicator to look at, and clear."""
        self._groups: dict[tuple[str, ...], Names] = defaultdict(dict)
        """By their holders."""
        self._partition = partition

    def load(self, files: dict[str, FileRef], names: Iterable[str]) -> None:
        """Takes some of the files that were published before this leader's time."""
        for name in names:
            if name not in self.files and (ref := files.get(name)):
                self._add(ref)
                if not ref.bucket:
                    self.changed[name] = None
        for holder in self.holders.values():
            holder.doubted = True

    def held_only_by(self, nodes: Collection[str]) -> set[str]:
        return set().union(*(names for group, names in self._groups.items() if all(node in nodes for node in group)))

    def follow(self, record: records.Record, files: FileTable) -> None:
        match record:
            case records.Cutover():
                self._update(files, (*record.removed, *(ref.name for ref in record.files)))
                self._note_arriving(record.files)
            case records.Staged() | records.Lists() | records.Receive() | records.Book():
                self._update(files, (ref.name for ref in record.files))
            case records.Missing():
                self._update(files, (ref.name for ref in record.lists))
            case records.Rewrite():
                self._update(files, (*record.removed, *(ref.name for ref in record.added)))
                self._note_arriving(record.added)
            case records.Placed():
                self._update(files, record.holders)
            case records.Uploaded():
                self._update(files, record.names)
            case records.Enforce() | records.Switch() | records.Cancel() | records.Expire():
                self._update(files, files.removed)
            case records.CaughtUp():
                self._update(files, (*files.removed, *(ref.name for ref in record.files)))
            case records.Restore():
                self._update(files, self.files.keys() | files.keys())

    def holder(self, node: str) -> Holder:
        return self.holders.get(node) or self.holders.setdefault(node, Holder())

    def next_assignment(self, holder: Holder, recount: bool) -> Assign:
        names = [holder.untold.popitem()[0] for _ in range(min(len(holder.untold), _FILES_IN_ASSIGN))]
        held = [self.files[name] for name in names if name in holder.names]
        released = [name for name in names if name not in holder.names]
        serial, more = 1 + secrets.randbits(62), bool(holder.untold)
        return Assign(self._partition, holder.serial, serial, held, released, more, holder.owed, recount and not more)

    def assigned(self, holder: Holder, message: Assign, reply: Assigned | None) -> None:
        """`reply` is None if it is unknown whether the message arrived; if it did, the next one is not understood."""
        holder.doubted |= reply is None or not reply.understood
        holder.silent = reply is None
        if reply is None:
            holder.untold |= dict.fromkeys([*message.released, *(ref.name for ref in message.held)])
        elif reply.understood:
            holder.serial, holder.missing, holder.full = message.serial, reply.missing, reply.full
            holder.doubted &= message.more
        else:
            holder.serial, holder.untold = 0, holder.names.copy()

    def _note_arriving(self, refs: Collection[FileRef]) -> None:
        if sum(ref.size for ref in refs) >= LARGE_BYTES:
            self.arriving |= {ref.name: time.monotonic() for ref in refs if len(ref.holders) == COPIES - 1}

    def _update(self, files: dict[str, FileRef], names: Iterable[str]) -> None:
        for name in names:
            old, new = self.files.pop(name, None), files.get(name)
            if old and old.holders:
                self._remove(old)
            if new:
                self._add(new)
                if not old:
                    self.published[name] = time.monotonic()
            elif old:
                self.published.pop(name, None)
                self.retired[name] = None
                if len(self.retired) > _RETIRED_REMEMBERED:
                    self.retired.popitem(last=False)
            self.changed[name] = None

    def _add(self, ref: FileRef) -> None:
        self.files[name := ref.name] = ref
        for holder in map(self.holder, ref.holders):
            holder.names[name] = holder.untold[name] = None
        if ref.holders:
            self._groups[ref.holders][name] = None

    def _remove(self, ref: FileRef) -> None:
        for node in ref.holders:
            self.holders[node].names.pop(ref.name, None)
            self.holders[node].untold[ref.name] = None
        del self._groups[ref.holders][ref.name]
        if not self._groups[ref.holders]:
            del self._groups[ref.holders]
