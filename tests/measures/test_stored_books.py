"""Books without types are stored as they always were."""

import msgspec

from kestrel.billing.books import Count, Line
from kestrel.billing.stored import FORMAT, decode, encode
from kestrel.billing.usage import TypeUsage, Usage


def test_books_without_types_have_the_bytes_of_level_4() -> None:
    """Of two versions of an uninvoiced day the greater stands, so a longer array would outlast a later, shorter one."""
    day, line = Count(1, 2, (), {1: {"c": Usage(3, 4)}}, {}), Line("c", 3, 4, "0.50")
    assert encode(day) == FORMAT + msgspec.msgpack.encode([1, 2, [], {1: {"c": [3, 4]}}, {}])
    assert encode(line) == FORMAT + msgspec.msgpack.encode(["c", 3, 4, "0.50", None, None, []])
    typed = Line("c", 3, 4, "0.50", types={"click": TypeUsage(4, "9" * 20 + ".000000", 0)})
    assert decode(encode(typed), Line) == typed
