"""Reads a block list: a text file with a value on each line, or a spreadsheet's column saved as CSV."""

import csv
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from kestrel.cli import typed
from kestrel.cli.output import note
from kestrel.cli.tables import JOINED, has_joined_rows
from kestrel.counting.epoch import LISTS
from kestrel.counting.lists import ADDRESSES, SUBSTRINGS
from kestrel.errors import Invalid
from kestrel.loading.values import numbered_address
from kestrel.names import clean_name
from kestrel.serving.render import without_guard

HEADING_LINES = 10
"""A table's heading may have this many lines of titles above it."""

_INVISIBLE = re.compile("[\ufeff\u200b]")
_QUOTED = re.compile(r"""=?"((?:[^"]|"")*)"|“([^”]*)”|'([^']*)'(?=[\s,;]*(?:#|$))""")
_AFTER_QUOTES = re.compile(r"[\s,;]*(?:#.*)?|\s+(?:;|//).*")
_COMMENT = re.compile(r"(?:\s\s|\t)#|\s#(?:\s|$)|\s(?:;|//)\s")
_COMMENT_IN_AGENT = re.compile(r"(?:\s\s|\t)#|\s#(?:\s|$)")
_COMMENT_IN_ADDRESS = re.compile(r"[#;]|\s//")
_DOUBTFUL_COMMENT = re.compile(r"\s#|#\s")
_UNUSUAL = re.compile(r"""^['“=]|["#;,\t]|//|E\+""")
_DOMAIN_AND_MORE = re.compile(r"[\w-]+(?:\.[\w-]+)+[,:]?\s")
_COUNTED = re.compile(r"^#\d|[,;\t]\d+(?:[,;\t]|$)")
"""A report's row, whose name may begin with #."""
_PRODUCT = re.compile(r"[A-Za-z]/\d")
"""As in FarmBot/2, which no heading has."""
_REMARK = re.compile(r"why|(?:reason|note|comment|remark|description)s?", re.IGNORECASE)
_FIGURE = re.compile(r'[\s"]*\d[-\d.,:/%TZ\s"]*')
_FORMULA = re.compile(r'="+([^"]*)"')
"""How a spreadsheet is told that a number is text."""


def read_list(rule: str, path: Path) -> list[str]:
    """A line that could be read in two ways is an error, since the wrong way would block nothing, or too much."""
    try:
        text = path.read_text("utf-8-sig")
    except UnicodeDecodeError:
        text = "\0"
    if "\0" in text:
        raise Invalid(f"{path} is not UTF-8 text; save it as that, with one value on each line")
    numbered = enumerate(map(str.strip, _INVISIBLE.sub("", text).split("\n")), 1)
    lines = [(number, line) for number, line in numbered if line.strip(",;\t ") and not line.startswith("#")]
    values = _column(rule, path, text.split("\n"), lines[:HEADING_LINES])
    values = list(filter(None, _lines(rule, path, lines) if values is None else values))
    if rule != SUBSTRINGS and (numbers := {*typed.rewritten(values)} - {*_FORMULA.findall(text)}):
        raise Invalid(
            f"{path} has {min(numbers)}, a number that a spreadsheet has rounded or respelled; format the column as "
            f'text, or write ="{min(numbers)}" if that is the real name'
        )
    if rule == ADDRESSES:
        values = [numbered_address(value) if value.isascii() and value.isdecimal() else value for value in values]
    if rule != SUBSTRINGS and (odd := [*filter(_DOMAIN_AND_MORE.match, values)]):
        note(f"Warning: {path} has {len(odd):,} like {odd[0][:100]!r}, each read as one name; a comment needs a #.")
    # Kestrel's own CSV guards a name such as -x with an apostrophe, and leaves the name '-x as it is.
    return [form for value in values for form in dict.fromkeys((value, without_guard(value)))]


def _is_heading(rule: str, cell: str, short: bool = False) -> bool:
    """The rule's name or its field's, in any case, as in `block_ips`, `IP address` or `User-Agent`.

    With `short`, the spellings `agent` and `ua` instead, which could also be entries.
    """
    field = "(agent|ua)" if short and rule == SUBSTRINGS else re.sub("^block_|_|s$", "", rule)
    return bool(re.fullmatch(f"(block(ed)?)?{field}(id|name|address|addresse)?s?", re.sub(r"[\W_]", "", cell.lower())))


def _column(rule: str, path: Path, lines: list[str], first: Sequence[tuple[int, str]]) -> Iterable[str] | None:
    """The rule's column, if the file is a table with several columns and a heading."""
    for number in (number for number, line in first if " #" not in line):
        for delimiter in ",;\t":
            try:
                heading, used = _row(lines, number - 1, delimiter)
            except csv.Error:
                continue
            columns = [at for at, cell in enumerate(heading) if _is_heading(rule, cell)]
            if not columns and number == first[0][0] and sum(bool(cell.strip()) for cell in heading) > 1:
                columns = [at for at, cell in enumerate(heading) if _is_heading(rule, cell, short=True)]
                if columns and not _heads_others(heading, lines[number - 1 + used :], delimiter):
                    raise Invalid(
                        f"{path}, line {number}: {heading[columns[0]].strip()!r} may be a heading or an entry; "
                        "give the file the heading user_agent"
                    )
            if len(heading) == 1 or not columns:
                continue
            if len(columns) > 1:
                raise Invalid(f"{path}, line {number}: several columns could be {rule}; keep one of them")
            note(f"{path}: reading the column {heading[columns[0]].strip()!r}, below line {number}.")
            return _cells(path, lines, number - 1 + used, delimiter, columns[0], len(heading))
    return None


def _heads_others(row: list[str], below: list[str], delimiter: str) -> bool:
    """Whether another of its cells is a heading: a known one, or a word above nothing but numbers and dates."""
    rows = [line.rsplit(delimiter, len(row) - 1) for line in below if line.strip(",;\t ")]
    for at, cell in enumerate(row):
        if _REMARK.fullmatch(cell.strip()) or any(_is_heading(rule, cell) for rule in LISTS):
            return True
        cells = [each[at] if at < len(each) else "" for each in rows]
        if cells and cell.strip()[:1].isalpha() and all(map(_FIGURE.fullmatch, cells)):
            return True
    return False


def _row(lines: list[str], at: int, delimiter: str) -> tuple[list[str], int]:
    """The cells of the row that begins on this line, and how many lines it takes."""
    rest = (f"{lines[index]}\n" for index in range(at, len(lines)))
    rows = csv.reader(rest, delimiter=delimiter, skipinitialspace=True, strict=True)
    return next(rows), rows.line_num


def _cells(path: Path, lines: list[str], at: int, delimiter: str, column: int, width: int) -> Iterator[str]:
    while at < len(lines):
        line, row, used = lines[at].lstrip(" "), list[str](), 1
        try:
            if not line.startswith("#"):
                row, used = _row(lines, at, delimiter)
                if has_joined_rows(row, delimiter, width):
                    raise csv.Error(JOINED)
            elif line[1:2].isalnum() and line.count(delimiter) >= width - 1 and (column or _COUNTED.search(line)):
                raise csv.Error(
                    "it may or may not be a comment; put a space after #, or its first cell in double quotes"
                )
            if any(row[width:]):
                raise csv.Error("it has more cells than the heading; put its values in double quotes")
            if len(row) > column:
                yield from _cell(row[column], "\n".join(lines[at : at + used]), is_last=len(row) == column + 1)
        except csv.Error as error:
            raise Invalid(f"{path}, line {at + 1}: {error}") from None
        at += used


def _cell(cell: str, row: str, is_last: bool) -> list[str]:
    """Double quotes keep a cell as it is, but for a formula that only keeps a number's leading zeros.

    CSV has no other quotes, so those may belong to the name.
    """
    value, is_kept = _INVISIBLE.sub("", cell).strip(), '"{}"'.format(cell.replace('"', '""')) in row
    if (quoted := _QUOTED.fullmatch(value)) and (value.startswith("=") or not is_kept):
        inner = quoted[quoted.lastindex or 0].replace('""', '"').strip()
        return [inner] if value.startswith(("=", '"')) else [inner, value]
    if is_last and not is_kept and _COMMENT_IN_AGENT.search(value):
        raise csv.Error("its last cell may or may not have a comment; remove that, or put the cell in double quotes")
    return [value]


def _lines(rule: str, path: Path, lines: Sequence[tuple[int, str]]) -> Iterator[str]:
    is_table = path.suffix.lower() in (".csv", ".tsv")
    first = lines[: HEADING_LINES if is_table else 1]
    heading = next((number for number, line in first if _is_heading(rule, line)), 0)
    if heading:
        note(f"{path}: reading the values below the heading on line {heading}.")
    elif rule == SUBSTRINGS and lines and _may_be_heading(lines[0][1], is_table):
        raise Invalid(
            f"{path}, line {lines[0][0]}: {lines[0][1][:100]!r} may be a heading, and would block every agent that "
            "holds it; give the file the heading user_agent"
        )
    for number, line in lines:
        try:
            if number > heading:
                yield _value(rule, line, is_table, bool(heading)) if _UNUSUAL.search(line) else line
        except ValueError as error:
            raise Invalid(f"{path}, line {number}: {line[:100]!r} {error}") from None


def _may_be_heading(line: str, is_table: bool) -> bool:
    """Of the first line in a list of user agents."""
    return not _PRODUCT.search(line) if is_table else _is_heading(SUBSTRINGS, line, short=True)


def _value(rule: str, line: str, is_table: bool, one_column: bool) -> str:
    columns = f"seems to have several columns; give the file a heading with {rule}, or put the value in double quotes"
    if quoted := _QUOTED.match(line):
        if not _AFTER_QUOTES.fullmatch(line, quoted.end()):
            raise ValueError(columns)
        return quoted[quoted.lastindex or 0].replace('""', '"').strip()
    if line.startswith(('"', "“")):
        raise ValueError("has no closing quote")
    comment = {ADDRESSES: _COMMENT_IN_ADDRESS, SUBSTRINGS: _COMMENT_IN_AGENT}.get(rule, _COMMENT)
    value = comment.split(line, 1)[0].strip()
    if _DOUBTFUL_COMMENT.search(value):
        raise ValueError("may or may not have a comment; put a space on both sides of #, or the value in double quotes")
    # Under a single heading, or in a plain list of user agents, a comma or semicolon is part of the value.
    if one_column or (rule == SUBSTRINGS and not is_table and "\t" not in value):
        return value
    value = value.rstrip(",;\t ")
    # A user agent has commas and semicolons in brackets, and a company's name may have one before a space.
    if re.search(r"[,;\t]" if is_table else r"[,;]\S|\t|[,;].*[,;]", re.sub(r"\([^()]*\)", "", value)):
        raise ValueError(columns)
    return value


def as_sent(rule: str, values: Iterable[str]) -> list[str]:
    """Imported events have cleaned names, and those sent to the API have them byte for byte."""
    if rule in ("block_publishers", "block_servers", "block_users"):
        return list(dict.fromkeys(form for value in values for form in (value, clean_name(value) or value)))
    return [value.strip() for value in values] if rule == ADDRESSES else list(values)


def read_edits(flag: str, given: Iterable[str]) -> dict[str, list[str]]:
    """Of a flag's `RULE=FILE` arguments."""
    edits: dict[str, list[str]] = {}
    for argument in given:
        rule, _, name = argument.partition("=")
        if rule not in LISTS or not name:
            raise Invalid(f"{flag} takes RULE=FILE, and RULE is one of {', '.join(LISTS)}")
        if not (values := read_list(rule, Path(name))):
            if flag == "--replace":
                raise Invalid(f"{name} holds no values, and would lift all of {rule}; to do that, use a rules file")
            note(f"Warning: {name} holds no values.")
        edits.setdefault(rule, []).extend(values)
    return edits
