"""`where=FIELD:VALUE`, which filters a view or a breakdown."""

from collections import defaultdict
from collections.abc import Callable

from kestrel import limits
from kestrel.errors import Invalid
from kestrel.http.messages import Request

Where = tuple[tuple[str, tuple[str, ...]], ...]
"""Each field with the values that it may have. All must match. An empty value matches null."""


def where_of(request: Request, canonical: Callable[[str], str] = str) -> Where:
    """`canonical` gives one name to a field that can be written in several ways."""
    values = defaultdict(set)
    for text in request.repeated("where"):
        field, colon, value = text.partition(":")
        if not (field and colon):
            raise Invalid(f"where {text[:64]!r} is not FIELD:VALUE; write it like country:DE, or country: for null")
        values[canonical(field)].add(value)
    if len(values) > limits.BREAKDOWN_FIELDS:
        raise Invalid(f"where may name {limits.BREAKDOWN_FIELDS} fields at most")
    return tuple((field, tuple(sorted(values[field]))) for field in sorted(values))
