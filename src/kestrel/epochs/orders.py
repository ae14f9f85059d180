"""An operator's wishes for each epoch. They live in the metadata store, and every leader follows them."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from typing import TYPE_CHECKING, Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster.records import SHARED
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs.edits import Edit, with_measures
from kestrel.errors import Invalid, Unavailable
from kestrel.http.tokens import Author
from kestrel.meta import codec
from kestrel.timeline.records import BeginEpoch

if TYPE_CHECKING:
    from kestrel.cluster.view import ClusterView

PREFIX = "epochs/"
TURN = "epoch-turn"
"""Written with each new order and each activation, so that none of them is decided on an outdated view of the rest."""
AT_ONCE = 128
"""Orders to handle in one turn of the loop. A cluster that is fed a list every few minutes has tens of thousands."""
DECODED = 16_384
CANCELLED_RULES_BYTES = 4 * limits.KIB


Source = tuple[int, ...]
"""The number of an epoch, and then those of the orders that have edited its rules and definition, oldest first."""


class Past(Struct, frozen=True, array_like=True):
    """The rules that an undo or an edit gives one partition's minutes from `start` on."""

    start: int
    sources: tuple[tuple[int, ...], ...]
    """(first minute after, *the `Source` that applies), in ascending order."""

    def edited_by(self, number: int) -> Past:
        return Past(self.start, tuple((*each, number) for each in self.sources))


class Order(Struct, frozen=True, gc=False):
    """A node may hold tens of thousands, none in a cycle, so the garbage collector is spared them."""

    epoch: Epoch
    replay_from: int | None = None
    activated: bool = False
    paused: bool = False
    cancelled: bool = False
    finished_events: int | None = None
    """Set once every partition is known to have switched."""
    format: Literal[1, 2, 3, 4] = 1
    """2 adds `past`, 3 `edit` and `based_on`, and 4 `abandoned`. An older reader must not pass over any of them."""
    notice: str = ""
    undo: int | None = None
    past: tuple[Past, ...] = ()
    """Of an undo or an edit, for each partition: epochs began at different minutes in each."""
    rules_dropped: bool = False
    history_only: bool = False
    """It was activated after a newer one, so it takes over no open window."""
    problem: str = ""
    """Why it was cancelled, if no operator did that."""
    edit: Edit | None = None
    """What it changes in each minute's own rules, if the minutes that it replays had several."""
    keeps_rules: bool | None = None
    """It replays, and is to change only what it named in each minute's rules. Releases before 0.4.0 didn't say."""
    based_on: int | None = None
    """The epoch in force when it was ordered. Releases before 0.3.0 recorded neither this nor the authors."""
    by: Author | None = None
    activated_by: Author | None = None
    open_from: tuple[int, ...] = ()
    """The first minute that was open at its activation, in each partition or else in all, unless it replays that."""
    abandoned: bool = False
    """It was activated, but lost a list, and an operator has cancelled what was left of its replay."""
    expired: bool = False
    """Only its number and `based_on` are left. It reads as cancelled."""
    request: str = ""
    """The digest by which `repeats` knows another copy of the request that made it."""

    @property
    def ended(self) -> bool:
        return self.cancelled or self.abandoned or self.finished_events is not None

    @property
    def names_files(self) -> bool:
        """Whether it has a list that is a file, for any minute."""
        edited = self.edit.lists.values() if self.edit else ()
        return bool(self.epoch.lists) or any(new.stored for versions in edited for new in versions.values())


FIRST = Order(Epoch(1), activated=True, finished_events=0)

_decoded: dict[int, tuple[bytes, Order]] = {}
"""Only the latest value of each order, so that a cancelled one's rules are let go."""


def first(view: ClusterView) -> Order:
    """It has no rules, so its definition changes no count. Later epochs keep it unless they name another."""
    return replace(FIRST, epoch=Epoch(1, definition=view.cluster.definition))


def key_of(number: int) -> str:
    return f"{PREFIX}{number}"


def decode(value: bytes) -> Order:
    """An order that no log could hold has not begun anywhere, and reads as cancelled."""
    order = codec.parse(value, Order, "an epoch's order")
    if order.cancelled:
        return cancelled(order)
    if order.finished_events is None and order.based_on is None:  # Newer orders were checked when they were taken.
        try:
            check_parameters(order.epoch.rules.custom)
        except Invalid as error:
            return replace(cancelled(order), problem=str(error))
    return order


def cancelled(order: Order) -> Order:
    """Every node holds every order for months, so only rules that are as short as a note stay on record."""
    order = replace(order, past=(), edit=None, activated=False, cancelled=True)
    if len(msgspec.json.encode(order.epoch.rules)) <= CANCELLED_RULES_BYTES and not order.epoch.lists:
        return order
    return replace(order, epoch=replace(order.epoch, rules=Rules(), lists={}), rules_dropped=True)


def expired(order: Order) -> Order:
    """Its notice stays, since counts and adjustments can outlast the raw records."""
    number, notice = order.epoch.number, order.notice
    return Order(Epoch(number), cancelled=True, format=4, based_on=order.based_on, expired=True, notice=notice)


def with_open_from(order: Order, minutes: Sequence[int]) -> Order:
    return replace(order, open_from=tuple(minutes[:1] if len(set(minutes)) == 1 else minutes))


def check_parameters(value: Any, where: str = "custom", depth: int = 0) -> None:
    """JSON can say more than the log's MessagePack can hold."""
    if depth > limits.RULE_PARAMETER_NESTING:
        raise Invalid(f"a custom rule's parameters are nested more than {limits.RULE_PARAMETER_NESTING} deep")
    if isinstance(value, dict | list):
        for key, member in value.items() if isinstance(value, dict) else enumerate(value):
            check_parameters(member, f"{where[:200]}.{key}", depth + 1)
    elif isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise Invalid(f"{where[:300]} is an integer of more than 64 bits; put it in quotes")


def known(view: ClusterView, number: int) -> Order | None:
    if not (value := view.documents.get(key_of(number))):
        return None
    if (cached := _decoded.get(number)) is None or cached[0] != value:
        _decoded[number] = cached = value, decode(value)
        if len(_decoded) > DECODED:
            del _decoded[next(iter(_decoded))]
    return cached[1]


async def store(view: ClusterView, order: Order, revision: int, turn: int) -> bool:
    """If the order is still at `revision`, and `TURN` at `turn`."""
    key, value = SHARED + key_of(order.epoch.number), msgspec.json.encode(order)
    values = {key: codec.wrap(value), SHARED + TURN: codec.wrap(b"%d" % order.epoch.number)}
    return await view.commit({key: revision, SHARED + TURN: turn}, values)


def after(view: ClusterView, number: int) -> Iterator[Order]:
    """Those after epoch `number` that were not cancelled."""
    while order := known(view, number := number + 1):
        if not order.cancelled:
            yield order


def to_enforce_after(view: ClusterView, number: int) -> list[Order]:
    """Of the activated orders after epoch `number`, those that must each be put in force.

    That is the newest, and any that has a notice or comes just before one: a notice goes to the advertisers whose
    counts differ from those under the epoch before.
    """
    due = [each for each in after(view, number) if each.activated and not each.history_only]
    return [each for each, following in pairwise(due) if each.notice or following.notice] + due[-1:]


def resolve(source: Source, order_of: Callable[[int], Order]) -> Epoch:
    """An epoch with the source's rules and definition."""
    epoch = order_of(source[0]).epoch
    for number in source[1:]:
        epoch = (order_of(number).edit or Edit()).apply(epoch)
    return epoch


def opening(view: ClusterView, order: Order, partition: int) -> BeginEpoch:
    def order_of(number: int) -> Order:
        if (found := first(view) if number == 1 else known(view, number)) is None:
            raise Unavailable(f"this node has not yet heard of epoch {number}")
        return found

    epoch = order.epoch.in_partition(partition)
    if not order.past:
        return BeginEpoch(epoch, order.replay_from, needs_lists=True)
    earlier = []
    for each in order.past[partition].sources[:-1]:
        source = resolve(each[1:], order_of)
        piece = Epoch(epoch.number, source.rules, source.definition, lists=source.lists, strict=epoch.strict)
        piece = with_measures(piece, source)
        earlier.append((each[0], piece.in_partition(partition)))
    return BeginEpoch(replace(epoch, earlier=tuple(earlier)), order.past[partition].start, needs_lists=True)
