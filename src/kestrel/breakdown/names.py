"""The names of fields in `by` and `where`, and who may use which."""

from collections.abc import Collection, Iterable

from kestrel import limits
from kestrel.counting.personal import is_personal
from kestrel.counting.spaces import COUNT_NAMES
from kestrel.errors import Invalid
from kestrel.http.messages import Forbidden

RULE = "rule"
FURTHER = "field."
"""Begins the canonical name of a field that isn't Kestrel's own."""
_OWN = "advertiser", "campaign", "publisher", "server", "ip", "user", "user_agent", "type", "id", "time"
_KEYS_OF_ROWS = *COUNT_NAMES, "types", "users"
_FOR_READERS = "advertiser", "campaign", "type", "publisher", "server", RULE


def canonical(name: str) -> str:
    """One name for each thing that can be read. It is its own canonical name."""
    field = name.removeprefix(FURTHER)
    if not 1 <= len(field.encode()) <= limits.NAME_BYTES:
        raise Invalid(f"a field's name must be text of 1 to {limits.NAME_BYTES} bytes, not {name[:64]!r}")
    if name in _KEYS_OF_ROWS:
        raise Invalid(f"{name} is a key of the answer; write {FURTHER}{name} for the events' field of that name")
    return field if field in _OWN or name == RULE else FURTHER + field


def check_for_reader(names: Iterable[str], viewed: Collection[str] | None = None) -> None:
    """Without the fields of views, it refuses only those that no view may have."""
    for name in names:
        field = (name := canonical(name)).removeprefix(FURTHER)
        if name not in _FOR_READERS and (is_personal(field) or (viewed is not None and field not in viewed)):
            raise Forbidden(
                f"a reader's breakdown may name only {', '.join(_FOR_READERS)} and the fields of views, "
                f"and not {field[:64]!r}; that needs an analyst's token"
            )
