"""Checks the sums and views that an order declares. Pure."""

import re
from collections.abc import Sequence

from kestrel import limits
from kestrel.counting.epoch import Epoch, Sums, Views, summed_field
from kestrel.counting.personal import is_personal
from kestrel.counting.text import utf8
from kestrel.epochs.edits import Edit
from kestrel.errors import Invalid

MOST_VIEWS, VIEW_FIELDS = 8, 3

_VIEW_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}")
_NOT_SUMMED = ("type", "advertiser", "campaign", "publisher", "server")


def check_measures(sums: Sums, views: Views, types: Sequence[str]) -> None:
    """`types` are all those of the cluster."""
    for name, summed in sums.items():
        if name not in types:
            raise Invalid(
                f"the sums name the type {name[:64]!r}, and this cluster has only {', '.join(types)}; "
                "add it first with `kestrel cluster set --add-type`"
            )
        _check_field(field := summed_field(summed), f"the sum of {name}")
        if "," in field:
            raise Invalid(f"the sum of {name} names {field!r}, but a type sums only one field; leave out the comma")
        if field in _NOT_SUMMED or is_personal(field):
            raise Invalid(f"the sum of {name} can't be of {field}, which holds no amount; name a field such as price")
    for name, fields in views.items():
        _check_view(name, fields)


def check_edits(edit: Edit, epochs: Sequence[Epoch]) -> None:
    """`epochs` are all those that it applies to."""
    known = {name for each in epochs for name in each.sums}, {name for each in epochs for name in each.views}
    for what, edits, names in ("sum", edit.edit_sums, known[0]), ("view", edit.edit_views, known[1]):
        if unknown := [name for name, value in edits.items() if value is None and name not in names]:
            raise Invalid(f"there is no {what} {unknown[0][:64]!r} to end")
    if (most := max(len(edit.measured(each, each).views) for each in epochs)) > MOST_VIEWS:
        raise Invalid(f"an epoch may have {MOST_VIEWS} views, and this one would have {most:,}")


def _check_view(name: str, fields: Sequence[str]) -> None:
    if not _VIEW_NAME.fullmatch(name):
        raise Invalid(f"{name[:64]!r} can't name a view; use up to 32 letters, digits, _ and -, such as geo")
    if not 1 <= len(fields) <= VIEW_FIELDS:
        raise Invalid(f"the view {name} has {len(fields):,} fields; give it 1 to {VIEW_FIELDS}")
    for field in fields:
        _check_field(field, f"the view {name}")
        if is_personal(field):
            raise Invalid(
                f"the view {name} can't count by {field}, which would show advertisers single events or people"
            )
        if fields.count(field) > 1:
            raise Invalid(f"the view {name} has the field {field!r} twice")


def _check_field(field: str, whose: str) -> None:
    if not 1 <= len(utf8(field)) <= limits.NAME_BYTES:
        raise Invalid(f"{whose} has the field {field[:64]!r}; a field's name takes 1 to {limits.NAME_BYTES} bytes")
