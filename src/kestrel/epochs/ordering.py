"""From the body of `POST /v1/epochs` to an order. Rules are lifted only by an order that says so."""

import json
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from kestrel import limits, times
from kestrel.counting.epoch import LISTS, Epoch, Rules, Sums, Views, with_digits
from kestrel.epochs import undo
from kestrel.epochs.edits import Edit, with_measures
from kestrel.epochs.measures import check_edits
from kestrel.epochs.orders import Order, Past, Source, check_parameters, resolve
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Invalid
from kestrel.settings import MINUTE_MS

PAST_BYTES = 16 * limits.MIB
"""The most that the rule sets of an undo or an edit may take in one partition's log."""
STORED_BYTES = limits.MIB
"""Of an order in the metadata store. It is below etcd's limit on a request."""


class NewEpoch(Struct, forbid_unknown_fields=True):
    rules: Rules | None = None
    """By default, those in force."""
    replay_from: Annotated[str, Meta(max_length=100)] | int | None = None
    activate: bool = True
    note: Annotated[str, Meta(max_length=2000)] = ""
    notice: Annotated[str, Meta(max_length=2000)] = ""
    definition: int | None = None
    """By default, that of the epoch in force."""
    based_on: int | None = None
    undo: int | None = None
    add: dict[str, list[str]] = {}
    """By rule, values for the lists in force. With `replay_from`, also for each minute's own lists."""
    remove: dict[str, list[str]] = {}
    replace: dict[str, list[str]] = {}
    """By rule, a whole list. The other rules stay."""
    sums: dict[str, str] | None = None
    views: Views | None = None
    """By default, new windows keep the sums and the views in force, and replayed minutes their own."""
    edit_sums: dict[str, str | None] = {}
    edit_views: dict[str, tuple[str, ...] | None] = {}
    """Each sets one by its name, or ends it with null. The others stay, also in each replayed minute."""
    new_fields: bool = False
    """Takes a sum although recent events lack its field."""

    @property
    def measures(self) -> Edit:
        sums = None if self.sums is None else Sums(self.sums)
        return Edit(sums=sums, views=self.views, edit_sums={**self.edit_sums}, edit_views=self.edit_views)

    @property
    def start(self) -> int | None:
        return None if self.replay_from is None else times.parse_time(self.replay_from, "replay_from") // MINUTE_MS

    @property
    def edited_lists(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys([*self.add, *self.remove, *self.replace]))

    @property
    def edits(self) -> bool:
        """Whether it names a change to the rules that are there, rather than a whole set."""
        names_more = self.definition is not None or self.measures != Edit()
        return self.rules is None and (names_more or bool(self.edited_lists))

    def needs_history(self, earlier: Sequence[Order]) -> bool:
        """Whether what it gives to past minutes depends on what they have had."""
        keeps_measures = None in (self.sums, self.views) and any(order.epoch.has_measures() for order in earlier)
        return self.undo is not None or (self.replay_from is not None and (self.rules is None or keeps_measures))


class Activation(Struct, forbid_unknown_fields=True):
    history_only: bool = False


def read_order(body: bytes, document: dict[str, Any]) -> NewEpoch:
    """`document` is the body, decoded."""
    json.loads(body, object_pairs_hook=_refuse_repeats)
    if not document:
        raise Invalid('the order is empty; to lift all rules, send "rules": {}')
    members = {name: document.get(name) for name in ("rules", "add", "remove", "replace")}
    document = document | {name: with_digits(each) for name, each in members.items() if isinstance(each, dict)}
    try:
        new = msgspec.convert(document, NewEpoch)
    except msgspec.ValidationError as error:
        raise Invalid(f"the body has the wrong shape: {str(error)[:500]}") from None
    if new.rules:
        if (size := len(msgspec.json.encode(new.rules.custom))) > STORED_BYTES:
            raise Invalid(f"the custom rules take {size:,} bytes as JSON, and the limit is {STORED_BYTES:,}")
        check_parameters(new.rules.custom)
    if new.undo is not None and (new.rules is not None or new.definition is not None):
        raise Invalid("undo brings back the earlier rules and definitions, so it does not go with rules or definition")
    if new.undo is not None and new.measures != Edit():
        raise Invalid("undo brings back the earlier sums and views, so it does not go with sums or views")
    if edited := new.edited_lists:
        if unknown := [rule for rule in edited if rule not in LISTS]:
            raise Invalid(f"{unknown[0][:100]!r} is not a list; the lists are {', '.join(LISTS)}")
        if new.rules is not None or new.undo is not None:
            raise Invalid("add, remove and replace change the lists in force, so they do not go with rules or undo")
    return new


def _refuse_repeats(pairs: list[tuple[str, Any]]) -> None:
    seen = set()
    for key, _ in pairs:
        if key in seen:
            raise Invalid(f"the key {key[:100]!r} is given twice; put all its values under one")
        seen.add(key)


def rules_since(start: int, earlier: Sequence[Order], history: Sequence[Beginnings]) -> dict[Source, Epoch]:
    """The rules and definitions that any partition's minutes have from `start` on."""
    return _resolved(_present(start, earlier, history), earlier)


def draft(
    new: NewEpoch,
    earlier: Sequence[Order],
    history: Sequence[Beginnings],
    asked: Epoch | None = None,
    edit: Edit | None = None,
) -> Order:
    """`earlier` is every order so far, and `history` has an item for each partition if the order `needs_history`.

    `asked` holds its rules, once their lists have been worked out and stored. `edit` is given if the order `edits`.
    """
    in_force, number = in_force_among(earlier).epoch, len(earlier) + 1
    if new.based_on is not None and new.based_on != in_force.number:
        raise Conflict(
            f"the order is based on epoch {new.based_on}, but the rules in force are those of epoch {in_force.number}; "
            "read them, and make your change again"
        )
    asked = asked or (in_force if new.rules is None else Epoch(0, new.rules))
    definition = in_force.definition if new.definition is None else new.definition
    measures, edit = new.measures.with_fine_sums(), edit and edit.with_fine_sums()
    epoch = measures.measured(Epoch(number, asked.rules, definition, new.note, lists=asked.lists), in_force)
    order = Order(epoch, new.start, new.activate, notice=new.notice, based_on=in_force.number, format=3)
    order = replace(order, keeps_rules=False)
    found: dict[Source, Epoch] = {}
    if new.undo is not None:
        order = _undoing(order, new.undo, earlier, history)
    elif new.start is not None and new.needs_history(earlier):
        past = _present(new.start, earlier, history)
        found = _resolved(past, earlier)
        if edit is None:
            if new.rules is None:
                _require_one_rule_set(found, in_force)
            edit = _keeping_measures(epoch, measures, found.values())
        order = replace(order, keeps_rules=new.rules is None or edit is not None)
        if edit is not None and any(len(each.sources) > 1 for each in past):
            order = replace(order, edit=edit, past=tuple(each.edited_by(number) for each in past))
    check_edits(new.measures, [in_force, *found.values()])
    _check_size(order, earlier)
    return order


def _keeping_measures(epoch: Epoch, measures: Edit, past: Iterable[Epoch]) -> Edit | None:
    """For an order with one set of rules. None if that leaves all its minutes with the same sums and views, too."""
    if all(measures.measured(epoch, each) == epoch for each in past):
        return None
    return replace(measures, whole=Epoch(0, epoch.rules, epoch.definition, lists=epoch.lists))


def in_force_among(everything: Sequence[Order]) -> Order:
    return next(order for order in reversed(everything) if order.activated)


def activate(order: Order, everything: Sequence[Order], history_only: bool) -> Order:
    number = order.epoch.number
    if order.cancelled:
        raise Conflict(f"epoch {number} was cancelled; create a new one")
    newer = [each.epoch.number for each in everything[number:] if each.activated]
    if newer and order.replay_from is None:
        raise Conflict(f"epoch {newer[-1]} is in force and newer than epoch {number}; cancel this one")
    if newer and not history_only:
        raise Conflict(
            f"epoch {newer[-1]} is in force and newer, so epoch {number} would not reach live traffic; to correct only "
            f'the minutes before epoch {newer[0]} began, activate it with "history_only": true (--history-only)'
        )
    # Only a newer epoch keeps its own minutes. Those of an older one that was activated since would be replayed too.
    before = in_force_among(everything[: number - 1]).epoch.number
    keeps_measures = any(each.epoch.has_measures() for each in everything[:number])
    may_be_edit = (order.keeps_rules is not False or keeps_measures) and order.undo is None
    if order.based_on not in (None, before) and (may_be_edit or not newer):
        state = "was activated since" if newer else "is in force now"
        raise Conflict(
            f"epoch {number} was made from the rules of epoch {order.based_on}, and epoch {before} {state}, "
            f"whose changes it would lift; cancel epoch {number}, and make your change again"
        )
    return replace(order, activated=True, history_only=bool(newer))


def require_no_lifting(order: Order, in_force: Epoch) -> None:
    """An order from before 0.3.0 doesn't say which rules it was made from."""
    if order.based_on is None and not order.history_only and _lifts(order.epoch, in_force):
        raise Conflict(
            f"epoch {order.epoch.number} was staged by a release before 0.3.0, and may be older than the rules of "
            f"epoch {in_force.number}, some of which it would lift; cancel it, and make your change again"
        )


def _lifts(new: Epoch, old: Epoch) -> bool:
    """Whether any rule of the old one, or a definition that it chose, is missing or different in the new."""
    return (
        any(not {*getattr(old.rules, rule)} <= {*getattr(new.rules, rule)} for rule in LISTS)
        or any(rule not in new.lists or new.lists[rule].digest != each.digest for rule, each in old.lists.items())
        or any((name, given) not in new.rules.custom.items() for name, given in old.rules.custom.items())
        or old.rules.max_clicks_per_user not in (None, new.rules.max_clicks_per_user)
        or (old.number > 1 and old.definition != new.definition)
    )


def _present(start: int, earlier: Sequence[Order], history: Sequence[Beginnings]) -> list[Past]:
    activated, number = [order for order in earlier if order.activated], len(earlier) + 1
    return [undo.before(activated, known, at, number, max(start, known.floor)) for at, known in enumerate(history)]


def _resolved(past: Sequence[Past], everything: Sequence[Order]) -> dict[Source, Epoch]:
    sources = dict.fromkeys(piece[1:] for each in past for piece in each.sources)
    return {source: resolve(source, lambda number: everything[number - 1]) for source in sources}


def _require_one_rule_set(found: dict[Source, Epoch], in_force: Epoch) -> None:
    for source, epoch in found.items():
        if not _same(epoch, in_force):
            raise Invalid(
                f"the order names no rules, and some minutes since replay_from had those of epoch {source[-1]}, not "
                f"those in force (epoch {in_force.number}); give the rules for the whole range, or name a change to "
                "each minute's own with add, remove, replace or definition"
            )


def _undoing(order: Order, number: int, earlier: Sequence[Order], history: Sequence[Beginnings]) -> Order:
    gone = max((each.epoch.number for each in earlier if each.expired), default=0)
    if gone and 2 <= number <= next(e.epoch.number for e in earlier[gone:] if e.activated and not e.history_only):
        raise Conflict(f"the rules from before epoch {number} have expired; give the rules that you want instead")
    if not 2 <= number <= len(earlier) or not earlier[number - 1].activated:
        raise Invalid(f"undo must name an activated epoch after the first, and {number} is none")
    activated = [each for each in earlier if each.activated]
    past = []
    for partition, known in enumerate(history):
        start = undo.reach(activated, known, number) if order.replay_from is None else order.replay_from
        past.append(undo.before(activated, known, partition, number, max(start, known.floor)))
    last = resolve(past[0].sources[-1][1:], lambda number: earlier[number - 1])
    epoch = with_measures(replace(order.epoch, rules=last.rules, definition=last.definition, lists=last.lists), last)
    return replace(order, epoch=epoch, replay_from=min(p.start for p in past), undo=number, past=tuple(past))


def rule_sets(order: Order, earlier: Sequence[Order]) -> dict[Source, Epoch]:
    """Those that an undo or an edit gives to past minutes."""
    return _resolved(order.past, [*earlier, order])


def _check_size(order: Order, earlier: Sequence[Order]) -> None:
    resolved = rule_sets(order, earlier)
    sizes = {source: len(msgspec.msgpack.encode(epoch.rules)) for source, epoch in resolved.items()}
    logged = max((sum(sizes[piece[1:]] for piece in each.sources) for each in order.past), default=0)
    stored = len(msgspec.json.encode(order))
    if order.past and (logged > PAST_BYTES or stored > STORED_BYTES):
        raise Invalid(
            f"the range has had {len(resolved):,} rule sets, too many for one order; give a later replay_from"
        )
    if stored > STORED_BYTES:
        raise Invalid(f"the custom rules take {stored:,} bytes as JSON, and the limit is {STORED_BYTES:,}")


def _same(one: Epoch, other: Epoch) -> bool:
    """Lists in any order, and parameters as JSON, since Python holds 1, 1.0 and True equal."""

    def form(epoch: Epoch) -> bytes:
        lists = {name: sorted(set(getattr(epoch.rules, name))) for name in LISTS}
        digests = {rule: stored.digest for rule, stored in epoch.lists.items()}
        return msgspec.json.encode((replace(epoch.rules, **lists), digests), order="sorted")

    return form(one) == form(other)
