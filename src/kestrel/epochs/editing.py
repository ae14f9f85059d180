"""Works out an order's lists, and writes the long ones to files. It runs in a worker, since they may be very long."""

from collections.abc import Iterator, Sequence
from itertools import islice
from pickle import PickleBuffer
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.lists import digest_of, read_list, write_list
from kestrel.counting.definition import check
from kestrel.counting.epoch import LISTS, Epoch, Rules, StoredList
from kestrel.counting.lists import as_array
from kestrel.epochs.edits import BlockList, Edit
from kestrel.epochs.mistakes import refuse_mistakes
from kestrel.epochs.ordering import NewEpoch, read_order
from kestrel.epochs.spellings import canonical, covered
from kestrel.errors import Invalid
from kestrel.http.messages import decode_json
from kestrel.storage.store import FileStore
from kestrel.timeline.lists import file_of

INLINE_BYTES = 2 * limits.KIB
"""A longer list is a file. Every node holds every order, and every checkpoint the epochs in retention."""
EDITED_VALUES = 50 * limits.RULE_VALUES
"""In all the versions of the lists that one order edits. Each version is read, and written again."""
REPORTED_VALUES = 10_000
REPORTED_CHARACTERS = 1000


class Leftover(Struct, frozen=True):
    """A value of `remove` that unblocked nothing."""

    rule: str
    value: str
    reason: Literal["unlisted", "covered"]


class NotRemoved(Struct, frozen=True):
    total: int
    values: list[Leftover]


class Edited(NamedTuple):
    new: NewEpoch
    """Without its lists."""
    epoch: Epoch
    """The rules and lists that it asks for in new windows."""
    edit: Edit | None
    """Its change to the rules of the minutes that it replays, if it `edits`."""
    written: list[StoredList]
    not_removed: NotRemoved


def edit(store: FileStore, body: Any, in_force: Epoch, history: Sequence[Epoch] | None) -> Edited | NewEpoch:
    """`history` has the rules of the minutes to replay. An order that needs it comes back if it is None."""
    body = bytes(body)
    new = read_order(body, decode_json(body, dict[str, Any]))
    bare = replace(new, rules=new.rules and Rules(), add={}, remove={}, replace={})
    if history is None and new.start is not None and new.edited_lists:
        return bare
    wanted = new.replace if new.rules is None else {rule: getattr(new.rules, rule) for rule in LISTS}
    touched = new.edited_lists if new.rules is None else LISTS
    versions = {rule: _versions(rule, [in_force, *(history or ())]) for rule in touched}
    if (size := sum(old.stored.values for each in versions.values() for old in each if old.stored)) > EDITED_VALUES:
        raise Invalid(
            f"the lists to edit have {size:,} values in all their versions since replay_from, and the limit is "
            f"{EDITED_VALUES:,}; give a later replay_from, or the whole rules"
        )

    epoch = replace(in_force, rules=in_force.rules if new.rules is None else new.rules)
    cap = Rules(max_clicks_per_user=epoch.rules.max_clicks_per_user)
    checked = Epoch(0, cap, in_force.definition if new.definition is None else new.definition)
    if new.undo is None:
        check(checked)
    editors = [
        _Editor(store, rule, wanted.get(rule), new.add.get(rule, ()), new.remove.get(rule, ())) for rule in touched
    ]
    for editor in editors:
        epoch = editor.edit_all(versions[editor.rule], checked).put(epoch, editor.rule)
    replacements = {each.rule: each.replacements for each in editors if each.replacements}
    changes = replace(new.measures, lists=replacements, definition=new.definition)
    leftovers = islice((leftover for each in editors for leftover in each.leftovers()), REPORTED_VALUES)
    not_removed = NotRemoved(sum(each.count_leftovers() for each in editors), [*leftovers])
    written = [stored for each in editors for stored in each.written.values()]
    return Edited(bare, Epoch(0, epoch.rules, lists=epoch.lists), changes if new.edits else None, written, not_removed)


def _versions(rule: str, epochs: Sequence[Epoch]) -> list[BlockList]:
    """The distinct ones, in the order given."""
    found: dict[str, BlockList] = {}
    for epoch in epochs:
        found.setdefault((version := BlockList.of(epoch, rule)).fingerprint, version)
    return [*found.values()]


class _Editor:
    """Makes one change to each version of one rule's list."""

    def __init__(
        self, store: FileStore, rule: str, whole: Sequence[str] | None, add: Sequence[str], remove: Sequence[str]
    ) -> None:
        self.rule = rule
        self.replacements: dict[str, BlockList] = {}
        self.written: dict[bytes, StoredList] = {}
        """By digest."""
        self._store = store
        self._whole = None if whole is None else _texts(whole)
        self._added, self._removed = _texts(add), _texts(remove)
        self._removed_keys = canonical(rule, self._removed)
        self._unlisted, self._covered = np.ones(len(remove), np.bool_), np.zeros(len(remove), np.bool_)
        if (
            add
            and remove
            and len(both := self._added.filter(pc.is_in(canonical(rule, self._added), self._removed_keys)))
        ):
            raise Invalid(f"{both[0].as_py()[:100]!r} is both added to {rule} and removed from it")

    def edit_all(self, versions: Sequence[BlockList], checked: Epoch) -> BlockList:
        """The first version is the one in force. Returns what it becomes, if `checked`'s definition takes it."""
        values = self._edited(versions[0])
        check(BlockList(tuple(values.to_pylist())).put(checked, self.rule))
        refuse_mistakes(self.rule, values, lambda: self._read(versions[0]))
        if len(self._removed):
            self._covered = covered(self.rule, values, self._removed_keys)
        in_force = self._keep(versions[0], values)
        for old in versions[1:]:
            self._keep(old, self._edited(old))
        return in_force

    def count_leftovers(self) -> int:
        return int((self._unlisted | self._covered).sum())

    def leftovers(self) -> Iterator[Leftover]:
        for at in np.flatnonzero(self._unlisted | self._covered):
            value = self._removed[at].as_py()[:REPORTED_CHARACTERS]
            yield Leftover(self.rule, value, "covered" if self._covered[at] else "unlisted")

    def _read(self, old: BlockList) -> pa.Array:
        return read_list(self._store, old.stored) if old.stored else _texts(old.values)

    def _edited(self, old: BlockList) -> pa.Array:
        values = self._read(old) if self._whole is None else self._whole
        if len(self._added):
            values = pc.unique(pa.concat_arrays([values, self._added]))
        if len(self._removed):
            gone = pc.is_in(keys := canonical(self.rule, values), self._removed_keys)
            self._unlisted &= ~np.asarray(pc.is_in(self._removed_keys, keys.filter(gone)))
            values = values.filter(pc.invert(gone))
        if len(values) > limits.RULE_VALUES:
            raise Invalid(f"{self.rule} would have {len(values):,} values; the limit is {limits.RULE_VALUES:,}")
        return values

    def _has(self, old: BlockList) -> bool:
        """A list that is given whole is written again if its file may be lost."""
        return old.stored is not None and self._store.has(file_of(old.stored))

    def _keep(self, old: BlockList, values: pa.Array) -> BlockList:
        if values.nbytes <= INLINE_BYTES:
            new = BlockList(tuple(values.to_pylist()))
        elif (digest := digest_of(values)) == (old.stored and old.stored.digest) and self._has(old):
            new = old
        else:
            if digest not in self.written:
                self.written[digest] = write_list(self._store, self.rule, values)
            new = BlockList(stored=self.written[digest])
        if new != old:
            self.replacements[old.fingerprint] = new
        return new


def _texts(values: Sequence[str]) -> pa.Array:
    return as_array(values).view(pa.string())


def render_rules(store: FileStore, epoch: Epoch) -> list[Any]:
    """As JSON, with every value. It comes in pieces, which reach the node as bytes without holding up its loop."""
    lists = {rule: tuple(read_list(store, stored).to_pylist()) for rule, stored in epoch.lists.items()}
    text = msgspec.json.encode(replace(epoch.rules, **lists))
    return [PickleBuffer(text[at : at + limits.MIB]) for at in range(0, len(text), limits.MIB)]
