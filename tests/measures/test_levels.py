"""Until an upgrade is finished, nothing of this can be declared, and books are stored as they always were."""

import msgspec
import pytest

from kestrel import levels
from kestrel.billing.books import Count, Line
from kestrel.billing.money import Rates, TypePrice, check_types
from kestrel.billing.stored import FORMAT, decode, encode
from kestrel.billing.usage import TypeUsage, Usage
from kestrel.configure.endpoint import counts_retention
from kestrel.configure.types import with_added
from kestrel.configure.wire import NewSettings
from kestrel.epochs.measures import check_measures
from kestrel.errors import Conflict
from kestrel.settings import Settings


@pytest.mark.parametrize(
    "declare",
    [
        lambda level: counts_retention(NewSettings(counts_retention="400d"), Settings(), level),
        lambda level: with_added((), ["conversion"], level),
        lambda level: check_measures({"click": "price"}, {}, ["click"], level),
        lambda level: check_measures({}, {"geo": ("country",)}, [], level),
        lambda level: check_types(Rates("USD", prices={"click": TypePrice("1")}), level, ["click"]),
    ],
)
def test_a_declaration_needs_the_newest_level(declare) -> None:
    declare(levels.NEWEST)
    with pytest.raises(Conflict, match="kestrel cluster finish-upgrade"):
        declare(levels.OLDEST)


def test_books_without_types_have_the_previous_levels_bytes() -> None:
    """Of two versions of an uninvoiced day the greater stands, so a longer array would outlast a later, shorter one."""
    day, line = Count(1, 2, (), {1: {"c": Usage(3, 4)}}, {}), Line("c", 3, 4, "0.50")
    assert encode(day) == FORMAT + msgspec.msgpack.encode([1, 2, [], {1: {"c": [3, 4]}}, {}])
    assert encode(line) == FORMAT + msgspec.msgpack.encode(["c", 3, 4, "0.50", None, None, []])
    typed = Line("c", 3, 4, "0.50", types={"click": TypeUsage(4, "9" * 20 + ".000000", 0)})
    assert decode(encode(typed), Line) == typed
