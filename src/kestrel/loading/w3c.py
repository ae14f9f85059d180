"""The W3C extended log format, which CloudFront and IIS write. `#Fields:` names the columns, and `-` is no value."""

import csv
import re
from collections.abc import Callable, Iterator
from itertools import groupby
from urllib.parse import unquote

from kestrel.errors import Invalid
from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import Reject, Rows, distinct_keys
from kestrel.loading.text import Text

OPENING = re.compile(r"\s*(?:#.*\n\s*)*?#(?:Version: *1\.\d\s*\n(?=#|\Z)|Fields:)", re.IGNORECASE)
_ENCODED_ONCE = re.compile(r"%(20|22|5C)", re.IGNORECASE)
_ENCODED_TWICE = re.compile(r"%25(20|22|5C)", re.IGNORECASE)
_BETWEEN_ADDRESSES = re.compile(r"(?:%(?:25)?20|\\x20|\+)?(?:,|%2C)(?:%(?:25)?20|\\x20|\+)*", re.IGNORECASE)


def read_w3c(text: Text, mapping: Mapping) -> Iterator[Rows]:
    """The fields may change within a file, as they do when a server restarts with other settings."""
    names: tuple[str, ...] = ()
    for first, piece in text.pieces():
        entries = []
        for number, line in enumerate(piece.split("\n")[:-1], first):
            if line[:8].lower() == "#fields:":
                mapping.check_columns(line[8:].split(), f"on line {number}")
                names = tuple(line[8:].split())
            elif line.strip() and not line.startswith("#"):
                if not names:
                    raise Invalid(f"line {number:,} comes before any #Fields line")
                entries.append(((names, "\t" in line), number, line))
        for (fields, has_tabs), run in groupby(entries, key=lambda entry: entry[0]):
            numbers, rows, rejects = [], [], []
            for _, number, line in run:
                if len(cells := _cells(line)) == len(fields):
                    numbers.append(number)
                    rows.append(["" if cell == "-" else cell for cell in cells])
                else:
                    rejects.append(Reject(number, f"has {len(cells)} fields, not {len(fields)}", line))
            batch = Rows.of_cells(numbers, distinct_keys(fields), rows, rejects)
            batch.header = fields
            batch.decoders = {} if mapping.verbatim else _decoders(has_tabs)
            yield batch


def _decoders(has_tabs: bool) -> dict[str, Callable[[str], str]]:
    """Rules name plain values. CloudFront, with tabs, percent-encodes them; IIS writes an agent's spaces as `+`."""
    return {"publisher": _unquoted, "user_agent": _unquoted if has_tabs else _spaced, "ip": _addresses}


def _unquoted(value: str) -> str:
    """Some CloudFront logs encode every space, quote and backslash twice, so that a space is `%2520`."""
    return unquote(value if _ENCODED_ONCE.search(value) else _ENCODED_TWICE.sub(r"%\1", value))


def _addresses(forwarded: str) -> str:
    """`X-Forwarded-For` has a space after each comma. While that is encoded, no rule matches the next address."""
    return _BETWEEN_ADDRESSES.sub(",", forwarded)


def _spaced(agent: str) -> str:
    """An agent that was quoted, or whose spaces are encoded, has its own plus signs."""
    if " " in agent:
        return agent
    return _unquoted(agent) if "%20" in agent or "%2520" in agent else re.sub(r"(?<![+(])\+", " ", agent)


def _cells(line: str) -> list[str]:
    if "\t" in line:
        return line.split("\t")
    if '"' not in line:
        return line.split()
    try:
        return next(csv.reader([line.strip()], delimiter=" ", skipinitialspace=True, strict=True))
    except csv.Error:
        return line.split()
