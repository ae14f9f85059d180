"""Refuses new values of a block list that can't be what their author meant.

Only new orders are checked, and only their new values. Stored epochs may hold such values, and count as they did.
"""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.lists import SUBSTRINGS
from kestrel.errors import Invalid

_BLANK = r"^[\s\pZ]*$"
_HOST = r"[\w-]+(?:\.[\w-]+)*\.[A-Za-z]{2,}"
_SEVERAL_HOSTS = rf"^\s*{_HOST}(?:[,;\s]+{_HOST})+[,;\s]*$"
_LISTS_OF_HOSTS = "block_publishers", "block_servers"


def refuse_mistakes(rule: str, values: pa.Array, read_listed: Callable[[], pa.Array]) -> None:
    """`values` is the list that an order asks for, and `read_listed` gives the one in force."""
    effect = "would match nearly every user agent" if rule == SUBSTRINGS else "names nobody"
    mistakes = {_BLANK: f"is blank, so it {effect}; take it out"}
    if rule in _LISTS_OF_HOSTS:
        mistakes[_SEVERAL_HOSTS] = "holds several names, and would block none of them; give each as its own value"
    for pattern, complaint in mistakes.items():
        found = values.filter(pc.match_substring_regex(values, pattern))
        if len(found) and len(new := found.filter(pc.invert(pc.is_in(found, read_listed())))):
            shown = new.view(pa.binary())[0].as_py().decode(errors="replace")[:100]
            raise Invalid(f"the value {shown!r} of {rule} {complaint}")
