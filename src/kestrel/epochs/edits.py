"""What an order changes in each minute's own rules, in the form in which it is stored. Pure."""

from typing import TypeVar

from msgspec import Struct, json
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from kestrel.counting.epoch import Epoch, FineSum, StoredList, Summed, Sums, Views, summed_field

T = TypeVar("T")


class BlockList(Struct, frozen=True, array_like=True):
    """One rule's values: in place if they are few, or else in a file."""

    values: tuple[str, ...] = ()
    stored: StoredList | None = None

    @classmethod
    def of(cls, epoch: Epoch, rule: str) -> "BlockList":
        return cls(getattr(epoch.rules, rule), epoch.lists.get(rule))

    @property
    def fingerprint(self) -> str:
        """Orders store this: never change it."""
        return self.stored.digest.hex() if self.stored else xxh3_128_hexdigest(json.encode(self.values))

    def put(self, epoch: Epoch, rule: str) -> Epoch:
        others = {name: stored for name, stored in epoch.lists.items() if name != rule}
        lists = others | {rule: self.stored} if self.stored else others
        return replace(epoch, rules=replace(epoch.rules, **{rule: self.values}), lists=lists)


class Edit(Struct, frozen=True):
    """It holds each changed list once, however many epochs and partitions share the list that it replaces."""

    lists: dict[str, dict[str, BlockList]] = {}
    """By rule, and then by the fingerprint of the list that each replaces."""
    definition: int | None = None
    sums: Sums | None = None
    views: Views | None = None
    whole: Epoch | None = None
    """Rules and a definition that replace each minute's. Only its sums and views then stay its own."""
    edit_sums: dict[str, Summed | None] = {}
    edit_views: dict[str, tuple[str, ...] | None] = {}
    """Each sets one by its name, or ends it with None."""

    def with_fine_sums(self) -> "Edit":
        """The sums that it names get the second version. Those that it leaves alone keep theirs."""
        sums = self.sums and {kind: FineSum(summed_field(each)) for kind, each in self.sums.items()}
        edits = {kind: None if each is None else FineSum(summed_field(each)) for kind, each in self.edit_sums.items()}
        return replace(self, sums=sums, edit_sums=edits)

    def measured(self, epoch: Epoch, kept: Epoch) -> Epoch:
        """With the sums and the views of `kept`, as this changes them."""
        epoch = with_measures(epoch, kept, self.sums, self.views)
        return replace(epoch, sums=_merged(epoch.sums, self.edit_sums), views=_merged(epoch.views, self.edit_views))

    def apply(self, epoch: Epoch) -> Epoch:
        epoch = self.measured(self.whole or epoch, epoch)
        for rule, replacements in self.lists.items():
            if (new := replacements.get(BlockList.of(epoch, rule).fingerprint)) is not None:
                epoch = new.put(epoch, rule)
        return epoch if self.definition is None else replace(epoch, definition=self.definition)


def _merged(old: dict[str, T], edits: dict[str, T | None]) -> dict[str, T]:
    return {name: value for name, value in {**old, **edits}.items() if value is not None}


def with_measures(epoch: Epoch, kept: Epoch, sums: Sums | None = None, views: Views | None = None) -> Epoch:
    """With the sums and the views that are given, and otherwise with those of `kept`."""
    return replace(epoch, sums=kept.sums if sums is None else sums, views=kept.views if views is None else views)
