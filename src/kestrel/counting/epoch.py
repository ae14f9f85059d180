"""An epoch names everything that decides whether an event is billable."""

from collections.abc import Iterable, Sequence
from typing import Annotated, Any, Literal

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import fields, replace

from kestrel import levels
from kestrel.settings import END_OF_TIME

END_OF_LOG = 2**53
"""Beyond every position."""
BUILT_IN = range(1_000_000, 1_001_000)
"""The numbers of Kestrel's own versions of the definition after 1. No plugin can take one."""
NEWEST = 1_000_002


class Rules(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    block_publishers: tuple[str, ...] = ()
    block_servers: tuple[str, ...] = ()
    block_ips: tuple[str, ...] = ()
    block_user_agents: tuple[str, ...] = ()
    max_clicks_per_user: int | None = None
    custom: dict[str, Any] = {}
    """Rules written in Python: registered name to parameters."""
    block_users: tuple[str, ...] = ()


LISTS = tuple(field.name for field in fields(Rules) if field.default == ())


def with_digits(rules: dict[str, Any]) -> dict[str, Any]:
    """Of rules as they were written: an integer in a list is read as its digits, as in events."""
    lists = {name: values for name in LISTS if isinstance(values := rules.get(name), list)}
    return rules | {name: [str(each) if type(each) is int else each for each in lists[name]] for name in lists}


class StoredList(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A list that is too long to be kept in an epoch. Each partition has a file of it."""

    name: str
    size: int
    checksum: bytes
    values: int
    digest: bytes
    """Of the set of its values."""

    def in_partition(self, partition: int) -> "StoredList":
        return replace(self, name=f"{partition}/{self.name.partition('/')[2]}")


ANYONE = ""
"""In place of an advertiser's name."""
PLUGIN = "definition "
IDENTITY = " (identity)"
"""Ends the name under which a plugin's `identity` is screened. Such an exemption's minutes are those that it may
change, and it covers its positions in any minute."""


class Exemption(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The records at the positions [first, last] and in the minutes [start, end) pass a custom rule unasked."""

    rule: str
    first: int
    last: int
    start: int
    end: int
    advertiser: str = ""
    """Of a single record. Releases before 0.4.0 did not note it."""
    raised: int = 0
    """If set, this exempts nothing. It reports that many of the advertiser's records on which the rule raises."""

    def during(self, start: int, end: int) -> "Exemption":
        return replace(self, start=max(self.start, start), end=min(self.end, end))

    def as_report(self) -> "Exemption":
        """With an empty range of positions, so that it exempts nothing among real exemptions."""
        return replace(self, first=1, last=0)

    def covers(self, rule: str, position: int, minute: int) -> bool:
        return rule == self.rule and self.first <= position <= self.last and self.start <= minute < self.end


def without_reports(exemptions: Iterable[Exemption]) -> list[Exemption]:
    return [each for each in exemptions if not each.raised]


@levels.since(7)
class FineSum(Struct, frozen=True, forbid_unknown_fields=True):
    """The second version of a sum, which rounds each value to nine places."""

    field: str


Summed = str | FineSum
"""A field's bare name is the first version of a sum, which rounds each value to six places."""


def summed_field(summed: Summed) -> str:
    return summed.field if isinstance(summed, FineSum) else summed


def places_of(summed: Summed) -> int:
    return 9 if isinstance(summed, FineSum) else 6


Sums = dict[str, Summed]
"""By type of event, the field that is added up."""
Views = dict[str, tuple[str, ...]]
"""By name, the fields that events are counted by."""


class Epoch(Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    number: int
    rules: Rules = Rules()
    definition: int = 1
    note: str = ""
    earlier: tuple[tuple[int, "Epoch"], ...] = ()
    """Of an epoch that undoes others: (first minute after, whose rules and definition apply), in ascending order."""
    exempt: tuple[Exemption, ...] = ()
    """What one partition's log says about the records on which a custom rule hung, crashed or ran out of memory.
    From level 8 on it also has reports: for which advertisers and minutes a trial has seen a rule raise."""
    continues: int = 0
    """The `layer` of the minutes before, if it took over open windows. Those have no blocks that it must retract."""
    lists: dict[str, StoredList] = {}
    """By rule, the lists that `rules` leaves empty because they are files."""
    sums: Annotated[Sums, levels.Since(5)] = {}
    views: Annotated[Views, levels.Since(5)] = {}
    strict: Annotated[Literal[True] | UnsetType, levels.Since(8)] = UNSET
    """A custom rule's error lets an event pass only under a report in `exempt`. Earlier levels kept no reports.
    It is unset rather than false, so that orders and books, which are encoded whole, keep their earlier bytes."""

    def in_partition(self, partition: int) -> "Epoch":
        return replace(self, lists={rule: stored.in_partition(partition) for rule, stored in self.lists.items()})

    def list_files(self) -> set[str]:
        return {stored.name for _, piece in self.pieces() for stored in piece.lists.values()}

    @property
    def layer(self) -> int:
        """The label of its blocks. Only a replay needs one of its own, so blocks merge across frequent epochs."""
        return self.continues or self.number

    def at(self, minute: int) -> "Epoch":
        """The epoch whose `rules` and `definition` apply to the minute."""
        return next((epoch for until, epoch in self.earlier if minute < until), self)

    def suspensions(self) -> "tuple[Exemption, ...]":
        """The exemptions by which a rule was given up, rather than passed by one event."""
        return tuple(each for each in self.exempt if each.first < each.last)

    def called(self) -> dict[str, Any]:
        """The parameters of its own custom rules and plugin, by name, but for those that are suspended for good."""
        suspended = {each.rule for each in self.exempt if each.last >= END_OF_LOG and each.end >= END_OF_TIME}
        named = self.rules.custom | ({self.plugin: None} if self.plugin else {})
        return {name: parameters for name, parameters in named.items() if name not in suspended}

    def has_measures(self) -> bool:
        """Whether it has a sum or a view, for any minute."""
        return bool(self.sums or self.views or (self.earlier and any(e.has_measures() for _, e in self.earlier)))

    def without_views(self) -> "Epoch":
        """For a recount of which only the campaigns are wanted."""
        earlier = tuple((until, each.without_views()) for until, each in self.earlier)
        return replace(self, views={}, earlier=earlier) if self.has_measures() else self

    def rows_for_an_event(self) -> int:
        """About how many rows of counts an event makes, at most, if it is alone in its minute."""
        return max((1 + len(piece.views)) * (1 + bool(piece.sums)) for _, piece in self.pieces())

    def custom_rules(self) -> bool:
        """Whether it has any, for any minute."""
        return bool(self.rules.custom) or any(epoch.rules.custom for _, epoch in self.earlier)

    @property
    def plugin(self) -> str:
        """What exemptions call its version of the definition. Empty if that is built in."""
        return "" if self.definition == 1 or self.definition in BUILT_IN else f"{PLUGIN}{self.definition}"

    def has_plugin(self) -> bool:
        """For any minute."""
        return bool(self.plugin) or any(epoch.plugin for _, epoch in self.earlier)

    def needs_screening(self) -> bool:
        """Whether any minute is judged by code that may hang."""
        return self.custom_rules() or self.has_plugin()

    def pieces(self) -> "Schedule":
        """`at`, for all minutes. A rule that is suspended under this epoch is so in each piece."""
        starts = [0, *(until for until, _ in self.earlier)]
        suspensions = self.suspensions() if self.earlier else ()
        earlier = (replace(epoch, exempt=suspensions) if suspensions else epoch for _, epoch in self.earlier)
        return list(zip(starts, [*earlier, self], strict=True))


Schedule = Sequence[tuple[int, Epoch]]
"""(first minute, epoch) in ascending order from minute 0. An epoch governs until the next item begins."""
