"""The hot loops, built from `native/`. Arrays are contiguous, and an argument named `out` is written to."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.text import Keys, Mask, Text

_Bytes = bytes | bytearray | memoryview
_Array = NDArray[np.uint8]
_Minutes = NDArray[np.int64]
_Dictionary = tuple[bytes, bytes, int, bytes]

def count_lines(body: _Bytes, /) -> int: ...

class Router:
    def __init__(self, partitions: int, event_bytes: int, nesting: int, name_bytes: int, events: int, /) -> None: ...
    def add(self, body: _Bytes, document: bool, /) -> tuple[int, list[tuple[int, str]], bytes]:
        """Adds nothing if the last item lists events to mend, as `flawed` in `native/event.h` does."""
    def admit(self, types: bytes, /) -> None:
        """Sets the added types, as `Decoder.added` in `native/event.h` holds them."""
    def lend(self) -> object:
        """A capsule with the `LineDecoder` of `native/lines.h`. The router is busy for as long as that exists."""
    def drain(self) -> tuple[bytes, bytes]:
        """The rows in order of arrival, and for each a `Placement` of `native/body.h`."""
    def pack(
        self,
        max_bytes: int,
        first_bytes: dict[int, int],
        firsts: NDArray[np.uint32] | None,
        frame: Callable[[bytes, memoryview], bytes] | None,
        /,
    ) -> list[tuple[int, bytes, int, int, int, int, int, bytes, bytes, bytes]]:
        """`drain` as batches: the partition, the body, where its long texts begin, the rows' size, number, earliest and
        latest times, their ordinals and types' numbers, and what `frame` made of an `extra` that is set apart."""

def scan_rows(rows: _Bytes, /) -> tuple[bytes, bytes, bytes, int]:
    """The times, types and texts' bounds of the whole rows that `rows` begins with, and where those end."""

def pack_batch(
    texts: tuple[Text, ...], time: _Bytes | _Minutes, types: _Bytes, records: NDArray[np.int32], /
) -> tuple[bytes, int, int, int, int]:
    """The body, where its long texts begin, the records' size as rows, and their earliest and latest times."""

def read_batches(
    bodies: list[bytes | bytearray | memoryview], records: int, /
) -> tuple[bytes, bytes, bytes, tuple[int, int], bytes, bytes, bytes, bytes, bytes | None]:
    """Times, minutes, clicks, their span and the text; then each field's bounds, codes and number of values.

    Last comes `ip` as numbers, if every record has an IPv4 address.
    """

def gather(text: Text, /) -> tuple[bytes, bytes, bytes, int]: ...
def member(text: Text, name: bytes, /) -> tuple[bytes, bytes]: ...
def split(text: Text, arrays: bool, /) -> tuple[bytes, bytes]:
    """Each record's number of members, and for each member where its quoted name and its value begin and end."""

def read_members(extra: Text, names: Text, keys: int, /) -> tuple[bytes, bytes]:
    """The bounds and text of each JSON object's last member with each name, if that is text or a number.

    For the first `keys` names, a number must be an integer.
    """

def read_amounts(text: Text, places: int, where: Mask, out: NDArray[np.int64], /) -> None:
    """In billionths, each rounded to so many places. -1 stands for a missing one."""

def typed_measures(where: Mask, valid: Mask, amounts: NDArray[np.int64], bits: int, out: NDArray[np.int64], /) -> bool:
    """Writes each record's measures of `Part.SUMMED`. Returns whether any amount needs `Part.RARE` too."""

def rare_measures(amounts: NDArray[np.int64], bits: int, needed: Mask, out: NDArray[np.int64], /) -> None:
    """Writes each record's measures of `Part.RARE`, and whether any of them is above zero."""

def view_keys(*fields: Text) -> tuple[bytes, bytes]:
    """The bounds and text of each record's key, a JSON array."""

def hash_keys(texts: tuple[Text, ...], flag: Mask | None, salt: bytes, out: Keys, /) -> None: ...

class Matcher:
    def flag(self, text: Text, out: Mask, /) -> None:
        """Set `out` where the text matches, and leave the rest."""
    def flag_ipv4(self, addresses: NDArray[np.uint32], out: Mask, /) -> None: ...

def names(values: Text, /) -> Matcher: ...
def substrings(values: Text, /) -> Matcher: ...
def networks(values: Text, /) -> Matcher: ...
def addresses(values: Text, /) -> Matcher:
    """`networks`, for text that may be a list of addresses with spaces, brackets and ports."""

def mark_ids(
    tables: list[tuple[_Array, _Array, int, int, int]],
    keys: Keys,
    minute: _Minutes,
    late: Mask | None,
    window: int,
    floor: int,
    out: _Array,
    /,
) -> int:
    """Adds each table's flags to `out`. The last table also remembers the records, and its new count is returned."""

def deal_ids(
    entries: _Array,
    start: int,
    width: int,
    places: _Minutes,
    filters: tuple[_Array, _Array] = ...,
    out: _Array = ...,
    size: int = ...,
    /,
) -> None: ...
def sift_ids(runs: list[tuple[_Array, _Array, int]], keys: Keys, minute: _Minutes, window: int, since: int, /) -> bytes:
    """The (run, record) pairs that pass a filter, as 64-bit integers."""

def search_run(
    file: int, offsets: _Minutes, start: int, width: int, keys: Keys, minute: _Minutes, window: int, out: _Array, /
) -> bool: ...

class Ranks:
    def cap(
        self,
        advertiser: Text,
        campaign: Text,
        clicks: NDArray[np.int32],
        minute: _Minutes,
        clicker: Text,
        cap: int,
        out: Mask,
        /,
    ) -> None:
        """Set `out` for each of `clicks` that `cap` others precede for its clicker, campaign and minute.

        `minute` and `clicker` have a value for each of `clicks`, which are indexes into the rest.
        """
    def forget(self, until: int, /) -> None: ...
    def memory_bytes(self) -> int: ...

class Pairs:
    def __init__(self, separator: bytes, /) -> None: ...
    def number(self, advertiser: Text, campaign: Text, where: Mask, out: NDArray[np.uint32], /) -> int:
        """Number the distinct pairs from 1, and say how many there are. Records that are not selected get 0."""
    def names(self) -> tuple[int, bytes, bytes]: ...

def count_pairs(pairs: NDArray[np.uint32], kinds: NDArray[np.uint8], out: NDArray[np.uint32], /) -> None: ...
def sum_words(
    words: NDArray[np.unsignedinteger], wide: bool, minute_bits: int, first: int, rows: int, out: NDArray[np.int32], /
) -> None: ...

class Tally:
    def __init__(self, most_cells: int = 0, wide: bool = False, /) -> None: ...
    def swap(self, other: Tally, until: int, /) -> None:
        """Exchanges the minutes that the other has before `until`, without copying them."""
    def collapse(self, judge: Tally, start: int, end: int, /) -> None:
        """Each window that has overflowed in `judge` keeps all its counts under the empty name, from now on."""
    def add(
        self,
        advertiser: Text,
        campaign: Text,
        minute: _Minutes,
        kinds: NDArray[np.uint8] | None,
        where: Mask,
        amounts: NDArray[np.int64] | None = None,
        seconds: NDArray[np.int64] | None = None,
        /,
    ) -> None:
        """Without `kinds`, each record has four amounts. `seconds` has four more, for its cell's second row."""
    def size(self, advertiser: bytes, start: int, end: int, /) -> int: ...
    def cells(
        self, advertiser: bytes, start: int, end: int, campaign: bytes | None, named: bool, second: bool = False, /
    ) -> list[tuple[int, bytes, bytes]]: ...
    def totals(self, advertisers: list[bytes], start: int, end: int, /) -> list[tuple[int, bytes]]:
        """By minute, eight 64-bit sums for each advertiser and then for everyone: the counts, and the second rows."""
    def render(
        self,
        advertiser: bytes,
        minute: int,
        campaign: bytes | None,
        types: list[tuple[bytes, bool, Tally, Tally]] = ...,
        /,
    ) -> bytes:
        """A window's `campaigns`, or a view's `rows`.

        Each of `types` has a name, whether it is summed, its tally, and the tally of its rare measures.
        """
    def changed(
        self, since: int, until: int, among: list[str] | None, stamp: int, /
    ) -> list[tuple[int, int, list[str]]]: ...
    def export(self, start: int, end: int, /) -> tuple[_Dictionary, _Dictionary, bytes, bytes]:
        """The counts are four columns, or eight if there are second rows."""
    def digest(self, start: int, end: int, advertiser: bytes | None = ..., second: bool = ..., /) -> int:
        """Except for the campaigns' basic counts, that of rows that were added up is the sum of their digests.

        With `second`, it is level 5's sum of hashes instead: of the second rows, or of the first ones.
        """
    def forget(self, until: int, /) -> None: ...
    def memory_bytes(self) -> int: ...
