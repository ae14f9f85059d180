"""`kestrel invoice evidence`: writes the records behind an invoice, and checks that they add up to it."""

import argparse
import sys
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from kestrel.billing.evidence import SCHEMA, TYPED_SCHEMA
from kestrel.cli.output import note, whole_file
from kestrel.cli.progress import Progress
from kestrel.client import AsyncClient
from kestrel.client.transport import Request, segment
from kestrel.counting.figures import billionths_of
from kestrel.errors import Expired, Invalid, KestrelError
from kestrel.serving.render import as_text
from kestrel.settings import MINUTE_MS
from kestrel.times import parse_minute
from kestrel.words import plural

PAGE_S = 600.0
_SUMMED_BY = ["campaign", "type", "cpm", "cpc"]
_SUM_OF = "billionths in the sum of "

Json = dict[str, Any]
Write = Callable[[pa.Table], None]


async def run(client: AsyncClient, args: argparse.Namespace) -> int:
    kind = args.format or Path(args.output or "").suffix.lower()[1:] or "csv"
    if kind not in WRITERS:
        raise Invalid(f"can't write .{kind} files; end the name in one of {', '.join(WRITERS)}, or pass --format")
    if kind == "parquet" and not args.output and sys.stdout.isatty():
        raise Invalid("Parquet is not text; name a file with -o")
    invoice, verdicts = await client.call("GET", f"/v1/invoices/{segment(args.id)}"), Counter[str]()
    lines = (line for each in invoice["lines"] + invoice["adjustments"] for line in (each, *each.get("lines", ())))
    schema, left_out = TYPED_SCHEMA if any("types" in line or "prices" in line for line in lines) else SCHEMA, []
    with (
        whole_file(args.output) as file,
        WRITERS[kind](file, schema) as write,
        Progress("writing") as progress,
    ):
        for period in periods_of(invoice):
            sums, start, end = Sums(), parse_minute(period["from"], "from"), parse_minute(period["to"], "to")
            begun = False
            try:
                async for page in _pages(client, invoice["id"], period["invoice"]):
                    begun = True
                    if len(page):
                        write(page)
                        sums.add(page)
                        verdicts.update(dict(each.values() for each in page["verdict"].value_counts().to_pylist()))
                        done = page["time"][-1].value // MINUTE_MS - start
                        progress.show(done, end - start, plural(verdicts.total(), "record"))
            except Expired as error:
                if begun or period["invoice"] == invoice["id"]:
                    raise
                if not args.skip_expired:
                    raise Expired(f"{error}. To leave out the adjustments to it, pass --skip-expired") from None
                left_out.append(period["invoice"])
            else:
                sums.check(invoice, period["invoice"])
    counts = ", ".join(f"{verdicts[name]:,} {name}" for name in ("valid", "invalid", "duplicate"))
    note(f"Wrote {plural(verdicts.total(), 'record')} to {args.output or 'standard output'}: {counts}.")
    apart = f", apart from its adjustments to {', '.join(left_out)}, whose records are gone" if left_out else ""
    note(f"They add up to invoice {invoice['id']}{apart}.")
    return 0


def periods_of(invoice: Json) -> list[Json]:
    """Those that it adjusts, and then its own. Each has its own `invoice`, `from` and `to`."""
    periods = {each["invoice"]: each for each in invoice["adjustments"]}
    return [*periods.values(), *([invoice | {"invoice": invoice["id"]}] if invoice["from"] != invoice["to"] else [])]


async def _pages(client: AsyncClient, invoice: str, period: str) -> AsyncIterator[pa.Table]:
    after = None
    while True:
        query = {"period": period, "after": after}
        request = Request("GET", f"/v1/invoices/{segment(invoice)}/evidence", query, silence=PAGE_S)
        page = pa.ipc.open_stream((await client.transport.call(request, client.timeout)).body).read_all()
        yield page.replace_schema_metadata()
        if not (after := (page.schema.metadata or {}).get(b"next", b"").decode()):
            return


class Sums:
    """What one period's records add up to. It holds a number for each line, and none for a record."""

    def __init__(self) -> None:
        self._billed = Counter[tuple[str, str]]()
        self._priced = Counter[tuple[str, str, Decimal, Decimal]]()

    def add(self, page: pa.Table) -> None:
        groups = page.group_by(["campaign", "type", "verdict", "cpm", "cpc"], use_threads=False)
        for row in groups.aggregate([("billed", "sum"), ([], "count_all")]).to_pylist():
            key = row["campaign"], row["type"] + "s"
            self._billed[key] += row["billed_sum"]
            if row["verdict"] == "valid" and row["cpm"] is not None:
                self._priced[*key, Decimal(row["cpm"]), Decimal(row["cpc"])] += row["count_all"]
        if "value" in page.column_names:
            valid = page.select([*_SUMMED_BY, "value"]).filter(pc.equal(page["verdict"], "valid")).drop_null()
            valid = valid.append_column("amount", valid["value"].cast(pa.decimal128(38, 9)))
            for row in valid.group_by(_SUMMED_BY, use_threads=False).aggregate([("amount", "sum")]).to_pylist():
                summed = row["campaign"], _SUM_OF + row["type"], Decimal(row["cpm"]), Decimal(row["cpc"])
                self._priced[summed] += billionths_of(f"{row['amount_sum']:f}")

    def check(self, invoice: Json, period: str) -> None:
        if period == invoice["id"]:
            billed = priced = invoice["lines"]
        else:
            billed = [each for each in invoice["adjustments"] if each["invoice"] == period]
            priced = [line for each in billed for line in each.get("lines", ())]
        due, due_at_price = Counter[Any](), Counter[Any]()
        for line in billed:
            due.update({(line["campaign"], figure): count for figure, count in _counts_in(line).items()})
        for line in (line for line in priced if "cpm" in line):
            sums = {_SUM_OF + name: billionths_of(each.get("sum", "0")) for name, each in line.get("types", {}).items()}
            for figure, count in (_counts_in(line) | sums).items():
                due_at_price[line["campaign"], figure, Decimal(line["cpm"]), Decimal(line["cpc"])] += count
        for stated, found in (due, self._billed), (due_at_price, self._priced):
            for key in sorted(key for key in {*stated, *found} if stated[key] != found[key]):
                raise KestrelError(
                    f"the records don't add up: invoice {invoice['id']} has {stated[key]:,} {key[1]} of campaign "
                    f"{key[0]} in the period of {period}, and they give {found[key]:,}. This is a bug or damage; "
                    f"see `kestrel invoice verify {invoice['id']}`"
                )


def _counts_in(line: Json) -> dict[str, int]:
    types = {f"{name}s": each["count"] for name, each in line.get("types", {}).items()}
    return types | {"impressions": line["impressions"], "clicks": line["clicks"]}


def _for_spreadsheets(column: pa.ChunkedArray) -> pa.ChunkedArray | pa.Array:
    if column.type == SCHEMA.field("time").type:
        return pc.replace_substring(column.cast(pa.string()), " ", "T")
    if column.type != pa.string():
        return column
    doubtful = pc.match_substring_regex(column, "^[^0-9A-Za-z{]").fill_null(False).combine_chunks()
    marked = pa.array(map(as_text, column.filter(doubtful).to_pylist()), pa.string())
    return pc.replace_with_mask(column.combine_chunks(), doubtful, marked) if len(marked) else column


@contextmanager
def _csv(file: BinaryIO, schema: pa.Schema) -> Iterator[Write]:
    schema = pa.schema(each.with_type(pa.string()) if each.name == "time" else each for each in schema)
    with pyarrow.csv.CSVWriter(file, schema) as writer:
        yield lambda page: writer.write_table(pa.table([*map(_for_spreadsheets, page.columns)], schema=schema))


@contextmanager
def _parquet(file: BinaryIO, schema: pa.Schema) -> Iterator[Write]:
    with pq.ParquetWriter(file, schema, compression="zstd") as writer:
        yield writer.write_table


WRITERS = {"csv": _csv, "parquet": _parquet}
