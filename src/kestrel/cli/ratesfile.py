"""Reads rates from a file: one advertiser's as a document, or many advertisers' as a document or a table."""

import csv
import io
import re
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from datetime import date
from decimal import Decimal
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa
from msgspec import Struct

from kestrel.billing.edits import RatesEdit
from kestrel.billing.money import PRICES, Rates
from kestrel.cli import typed
from kestrel.cli.documents import read_document
from kestrel.cli.tables import JOINED, has_joined_rows
from kestrel.errors import Invalid
from kestrel.http.tokens import check_name
from kestrel.loading.amounts import marks_in
from kestrel.loading.rows import column_key
from kestrel.names import clean_name
from kestrel.serving.calendar import zone_named
from kestrel.serving.render import without_guard

EXAMPLE = '{"currency": "USD", "cpm": "2.50", "campaigns": {"c1": {"cpc": "0.55"}}}'
MANY_EXAMPLE = '{"acme": {"currency": "USD", "cpm": "2.50"}, "globex": {"currency": "EUR", "cpc": "0.40"}}'
BUDGET_COLUMNS = {"daily_budget": "day", "total_budget": "total"}
COLUMNS = ("advertiser", "campaign", "from", "currency", "tz", *PRICES, *BUDGET_COLUMNS)
_REMARKS = ("note", "notes", "comment", "comments", "remark", "remarks")
"""Columns that are ignored. Any other might be a price or a date under a wrong name."""
_TITLE_LINES = 20
_NAMED = 5
_LOOKS_OF = {"currency": r"[A-Za-z]{3}", "tz": r"UTC|[A-Z]\w+/\S+"} | dict.fromkeys(
    (*PRICES, *BUDGET_COLUMNS), r"\W?\d[\d.,]*"
)
"""What tells a row from a title."""
_SPLIT = re.compile(r"\d\d?,\d\d|\d{1,3},\d{3}(\.\d+)?")
"""Two cells that may well be one amount, in a row that leaves off its last cell."""
_SURELY_SPLIT = re.compile(r"\d+,0\d+(\.\d+)?")

Json = dict[str, Any]


class Notation(NamedTuple):
    """How a table writes amounts and dates, as the flags of these names say."""

    decimal: str | None = None
    time_format: str | None = None


class Edit(Struct):
    """One change to one advertiser's rates."""

    advertiser: str
    start: str | None
    """As it was written."""
    values: Json
    replaces: bool
    """Otherwise what it doesn't name stays as it was."""
    source: str
    """Where it was written, for errors."""
    flags: Json = {}
    """What the command line names. It wins over the values."""

    blank: dict[str, str] = {}
    """Where a table has an empty cell for `cpm` or `cpc`."""

    @property
    def named(self) -> Json:
        return merge(self.values, self.flags)

    def checked(self) -> RatesEdit:
        """Without its date and zone. Raises `Invalid` for whatever is wrong regardless of the stored rates."""
        try:
            check_name(self.advertiser, "the advertiser")
            msgspec.convert({"currency": ""} | self.values, Rates)
            named = self.named
            if "tz" in named:
                zone_named(named.pop("tz"))
            (edit := msgspec.convert(named | {"replaces": self.replaces}, RatesEdit)).check()
            if (written := self.values.get("currency", edit.currency)) != edit.currency:
                raise Invalid(f"its prices are in {written}, so --currency {edit.currency} can't apply to them")
            if self.replaces and edit.currency is None:
                raise Invalid(f"{self.advertiser} needs a currency, such as --currency USD")
        except (Invalid, msgspec.ValidationError, UnicodeEncodeError) as error:
            raise Invalid(f"{self.source}: {error}") from None
        return edit


def merge(rates: Json, changes: Json) -> Json:
    own = rates.get("campaigns", {})
    changed = {name: _with_prices(own.get(name, {}), prices) for name, prices in changes.get("campaigns", {}).items()}
    return _with_prices(rates, changes) | {"campaigns": own | changed}


def _with_prices(rates: Json, changes: Json) -> Json:
    own = rates.get("prices", {})
    prices = own | {name: own.get(name, {}) | price for name, price in changes.get("prices", {}).items()}
    merged = rates | changes | ({"prices": prices} if prices else {})
    if changes.get("budgets") and "budgets" in rates:
        merged["budgets"] = (rates["budgets"] or dict.fromkeys(BUDGET_COLUMNS.values())) | changes["budgets"]
    return merged


def limit_of(written: Any) -> Any:
    """Neither a table nor TOML has a null, so `none` ends a budget."""
    return None if isinstance(written, str) and written.strip().lower() == "none" else written


def budget(text: str, what: str, decimal: str | None, proven: Collection[str] = ()) -> str | None:
    return None if limit_of(text) is None else typed.money(text, what, decimal, proven, "`none` or an amount")


def read_edits(name: str, advertiser: str | None, verbatim: bool, notation: Notation = Notation()) -> list[Edit]:  # noqa: B008
    """Names are cleaned as `import` cleans those of events, since a price for another spelling would go unused."""
    if name.lower().endswith((".csv", ".tsv")):
        edits = _read_table(name, advertiser, verbatim, notation)
    elif advertiser is not None:
        edits = [_edit(advertiser, read_document(name, EXAMPLE, Decimal), name, verbatim)]
    else:
        document = _by_name(read_document(name, MANY_EXAMPLE, Decimal), name, verbatim)
        if isinstance(document.get("currency"), str):
            raise Invalid(f"{name} holds one advertiser's rates; name the advertiser, or write it like {MANY_EXAMPLE}")
        edits = [
            _edit(owner, rates, f"{name}, {owner}", verbatim)
            for owner, entry in document.items()
            for rates in (entry if isinstance(entry, list) else [entry])
        ]
    if not edits:
        raise Invalid(f"{name} holds no rates")
    if not verbatim:
        refuse_lookalikes(name, {edit.advertiser for edit in edits})
        campaigns: dict[str, set[str]] = defaultdict(set)
        for edit in edits:
            if isinstance(own := edit.values.get("campaigns"), dict):
                campaigns[edit.advertiser].update(own)
        for names in campaigns.values():
            refuse_lookalikes(name, names)
    return edits


def refuse_lookalikes(source: str, new: Collection[str], known: Iterable[str] = ()) -> None:
    """A price for `ACME`, `acme.` or a name with a zero-width space would leave `acme` at its old one."""

    def outline(name: str) -> str:
        visible = "".join(filter(str.isprintable, " ".join(name.split())))
        return unicodedata.normalize("NFKC", visible).casefold().strip(" .,;'")

    seen = {outline(name): name for name in known}
    for name in sorted(new):
        if (other := seen.setdefault(outline(name), name)) != name:
            raise Invalid(f"{source} has {name!r}, which looks like {other!r}; mend it, or pass --verbatim")


def _edit(advertiser: str, document: object, source: str, verbatim: bool) -> Edit:
    if not isinstance(document, dict):
        raise Invalid(f"{source} must be an object, like {EXAMPLE}")
    values = _as_text(document)
    if isinstance(campaigns := values.get("campaigns"), dict):
        values["campaigns"] = {name: _as_text(own) for name, own in _by_name(campaigns, source, verbatim).items()}
    start = values.pop("from", None)
    return Edit(advertiser, None if start is None else str(start), values, True, source)


def _as_text(members: Any) -> Any:
    """Numbers and TOML's dates keep their digits, and text loses the spaces around it."""

    def text(value: object) -> object:
        if isinstance(value, date):
            return value.isoformat()
        if isinstance(value, Decimal) and abs(value.adjusted()) < 100:
            return f"{value:f}"
        return str(value).strip() if type(value) in (str, int, Decimal) else value

    if not isinstance(members, dict):
        return members
    texts = {key: text(value) for key, value in members.items()}
    if isinstance(prices := members.get("prices"), dict):
        texts["prices"] = {name: _as_text(price) for name, price in prices.items()}
    if isinstance(budgets := members.get("budgets"), dict):
        texts["budgets"] = {kind: limit_of(text(limit)) for kind, limit in budgets.items()}
    return texts


def _by_name(members: Json, source: str, verbatim: bool) -> Json:
    named: Json = {}
    for written, value in members.items():
        if (name := written if verbatim else clean_name(written)) in named:
            raise Invalid(f"{source} has two spellings of {name!r}; remove one, or pass --verbatim")
        named[name] = value
    return named


def _read_table(name: str, only: str | None, verbatim: bool, notation: Notation) -> list[Edit]:
    """Each row is like the command with those flags. Rows with one advertiser and date make one change."""
    edits: dict[tuple[str, str], Edit] = {}
    rows = [*_rows(name, notation)]
    amounts = [cells[key].strip() for _, cells in rows for key in cells.keys() & {*PRICES, *BUDGET_COLUMNS}]
    proven = marks_in(pa.array(amounts, pa.string()))
    for source, cells in rows:
        row = {column: text for column, cell in cells.items() if (text := cell.strip())}
        for column in row.keys() & {"advertiser", "campaign"}:
            row[column] = cells[column] if verbatim else clean_name(without_guard(cells[column]))
            if not verbatim and row[column][:1] in "-0123456789" and typed.rewritten([row[column]]):
                raise Invalid(f"{source}: a spreadsheet may have changed {row[column]!r}; mend it, or pass --verbatim")
        advertiser, written = row.pop("advertiser", only), row.pop("from", "")
        start = written and typed.date(written, f"{source}: from", notation.time_format)
        campaign = row.pop("campaign", None)
        if advertiser is None or only not in (None, advertiser):
            raise Invalid(f"{source} names no advertiser" if only is None else f"{source} is not for {only}")
        if not (row.keys() & {*PRICES, *BUDGET_COLUMNS} if campaign else row):
            raise Invalid(f"{source} has no price or budget")
        edit = edits.setdefault((advertiser, start), Edit(advertiser, start or None, {}, False, source))
        values = edit.values
        edit.blank = dict.fromkeys(cells.keys() & {*PRICES} - row.keys(), source) | edit.blank
        for column, text in row.items():
            is_own, key = campaign and column in (*PRICES, *BUDGET_COLUMNS), column
            value: str | None = text
            if column in PRICES:
                value = typed.price(text, f"{source}: the {column}", notation.decimal, proven)
            target = values.setdefault("campaigns", {}).setdefault(campaign, {}) if is_own else values
            if column in BUDGET_COLUMNS:
                target, key = target.setdefault("budgets", {}), BUDGET_COLUMNS[column]
                value = budget(text, f"{source}: the {column}", notation.decimal, proven)
            if target.setdefault(key, value) != value:
                earlier = target[key] or "none"
                raise Invalid(f"{source} has {column} {text!r}, but an earlier row has {earlier!r} for the same")
    return list(edits.values())


def _rows(name: str, notation: Notation) -> Iterator[tuple[str, dict[str, str]]]:
    try:
        lines = io.StringIO(Path(name).read_text("utf-8-sig")).readlines()
        skipped, delimiter = _find_header(name, lines)
        read = partial(csv.reader, delimiter=delimiter, skipinitialspace=delimiter != "\t")
        reader = read(lines[skipped:], strict=True)
        columns = [column_key(cell) for cell in next(reader)]
        for column in filter(None, columns):
            if column not in (*COLUMNS, *_REMARKS) or columns.count(column) > 1:
                raise Invalid(f"{name} has an unknown or repeated column {column!r}; it may have {', '.join(COLUMNS)}")
        for number, line in enumerate(lines[:skipped], 1):
            if _is_row(next(read([line]), []), columns):
                raise Invalid(f"{name}, line {number} is a row above the header; move the header to the top")
        width = max(at for at, column in enumerate(columns, 1) if column)
        for cells in reader:
            source = f"{name}, line {skipped + reader.line_num}"
            if has_joined_rows(cells, delimiter, len(columns)):
                raise Invalid(f"{source}: {JOINED}")
            if any(cell.strip() for at, cell in enumerate(cells) if at >= len(columns) or not columns[at]):
                raise Invalid(f"{source} has a cell without a column; put an amount that has a comma in double quotes")
            row = {column: cell for column, cell in zip(columns, cells, strict=False) if column in COLUMNS}
            if any(map(str.strip, row.values())):
                if len(cells) < width:
                    raise Invalid(f"{source} has {len(cells)} cells for {width} columns; write the empty ones too")
                if delimiter == ",":
                    _refuse_split_amounts(source, columns, cells, lines[skipped + reader.line_num - 1], notation)
                yield source, row
    except (UnicodeDecodeError, csv.Error) as error:
        raise Invalid(f"{name} can't be read: {error}. Save it as CSV in UTF-8") from None


def _refuse_split_amounts(source: str, columns: list[str], cells: list[str], line: str, notation: Notation) -> None:
    pairs = zip(pairwise(columns), map(",".join, pairwise(cells)), strict=False)
    for at, ((column, following), pair) in enumerate(pairs):
        if column in (*PRICES, *BUDGET_COLUMNS) and pair in line:
            is_likely = _SPLIT.fullmatch(pair) or (following in _REMARKS and re.fullmatch(r"\d+,[\d.]+", pair))
            reads_two_ways = is_likely and _could_fill(cells[at + 2 :], columns[at + 1 :])
            if reads_two_ways and notation.decimal != "point" and not _SURELY_SPLIT.fullmatch(pair):
                raise Invalid(
                    f"{source}: {pair} may be one {column}, or two cells; put one amount in double quotes and write "
                    "the row's empty cells, or pass --decimal point for two"
                )
            if _SURELY_SPLIT.fullmatch(pair):
                raise Invalid(f"{source}: a comma splits {pair}; put it in double quotes, and write the empty cells")


def _could_fill(cells: list[str], columns: list[str]) -> bool:
    """False if a word such as a currency would be a price or a budget."""
    amounts = (cell for cell, column in zip(cells, columns, strict=False) if column in (*PRICES, *BUDGET_COLUMNS))
    return not any(cell.strip()[:1].isalpha() and limit_of(cell) for cell in amounts)


def _is_row(cells: list[str], columns: list[str]) -> bool:
    pairs = ((column, cell.strip()) for column, cell in zip(columns, cells, strict=False) if column in _LOOKS_OF)
    return len(cells) > 1 and any(re.fullmatch(_LOOKS_OF[column], cell) for column, cell in pairs)


def _find_header(name: str, lines: list[str]) -> tuple[int, str]:
    """How many lines lie above it, and its delimiter."""
    for number, line in enumerate(lines[:_TITLE_LINES]):
        for delimiter in ",;\t|":
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            if len(set(map(column_key, cells)) & set(COLUMNS)) > 1:
                return number, delimiter
    raise Invalid(f"{name} has no header; its first line should name columns such as {', '.join(COLUMNS)}")
