"""Write counts as CSV, JSON or Parquet: a row for each window and campaign, with its kind, version and epoch.

The file appears only once it is complete. In CSV, a name that a spreadsheet would run as a formula gets a leading '.

examples:
  kestrel export acme --from 2026-12-01 --to 2027-01-01 --step day --bom -o december.csv --dir data
  kestrel export --all --from 1d --skip-empty -o yesterday.parquet
  kestrel export --changes --state feed.json --step hour -o changes.parquet
"""

import argparse
import asyncio
import codecs
import fcntl
import gc
import sys
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, contextmanager
from dataclasses import replace
from datetime import datetime
from itertools import groupby
from operator import itemgetter, methodcaller
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from kestrel import limits
from kestrel.cli import options
from kestrel.cli.batches import list_advertisers
from kestrel.cli.output import note, whole_file
from kestrel.cli.pages import Pages
from kestrel.cli.progress import Progress
from kestrel.cli.writers import WRITERS, Columns, Write
from kestrel.client import AsyncClient, Window
from kestrel.client.transport import Reply
from kestrel.errors import Conflict, Expired, Invalid, Unavailable
from kestrel.serving.table import Table, has_events, types_in
from kestrel.settings import MINUTE_MS
from kestrel.storage import disk
from kestrel.words import plural

T = TypeVar("T")

PIECE_BYTES = 256 * limits.KIB
"""So much of the feed is decoded at once. Its objects then stay in the processor's cache until they are written."""


class _State(msgspec.Struct):
    cursor: str


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("advertisers", nargs="*", metavar="ADVERTISER")
    parser.add_argument("--all", action="store_true", help="every advertiser")
    parser.add_argument("--from", dest="start", metavar="TIME", help=options.TIME_HELP)
    parser.add_argument("--to", dest="end", metavar="TIME", help="the end, not included (default: this minute's end)")
    options.add_rollup(parser)
    parser.set_defaults(step=None)  # With --changes, the state has its own.
    options.add_output(parser)
    parser.add_argument("--format", choices=WRITERS, help="default: from the file's name, or csv")
    parser.add_argument("--json", dest="format", action="store_const", const="json", help="the same as --format json")
    parser.add_argument("--view", metavar="NAME", help="a row for each key of this view, in place of each campaign")
    options.add_where(parser, "with --view: only the keys that match")
    parser.add_argument("--bom", action="store_true", help="begin CSV with a byte-order mark, which Excel needs")
    parser.add_argument("--skip-empty", action="store_true", help="leave out windows without events")
    add = parser.add_argument_group("following changes").add_argument
    add("--changes", action="store_true", help="all advertisers' exact windows that have changed since the last run")
    add("--state", type=Path, metavar="FILE", help="where the last run ended; without it, from --from or the oldest")
    options.add_cluster(parser, json=False)


def run(args: argparse.Namespace) -> int:
    suffix = Path(args.output or "").suffix.lower()[1:]
    args.format = args.format or suffix or "csv"
    if args.format not in WRITERS:
        raise Invalid(f"can't write .{suffix} files; end the name in one of {', '.join(WRITERS)}, or pass --format")
    if args.format == "parquet" and not args.output and sys.stdout.isatty():
        raise Invalid("Parquet is not text; name a file with -o")
    if args.bom and args.format != "csv":
        raise Invalid("only CSV can have a byte-order mark; leave out --bom")
    if args.changes != bool(args.state):
        raise Invalid("--changes and --state FILE go together")
    gc.set_threshold(200_000)  # An answer is that many objects without cycles, which each collection would visit.
    if args.changes:
        with _alone_with(args.state):
            asyncio.run(_export_changes(args))
    else:
        asyncio.run(_export_range(args))
    return 0


@contextmanager
def _alone_with(state: Path) -> Iterator[None]:
    """Of two runs, the slower would replace the other's file while that is loaded, and move the state past it."""
    path = state.resolve()
    if not path.parent.is_dir():
        raise Invalid(f"the folder {path.parent} does not exist")
    with path.with_name(f".{path.name}.lock").open("ab") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(f"another export is using {state}; wait until it has ended") from None
        yield


class _NeedsColumns(Exception):
    """The file lacks columns for what has been read. `marked` stands for the column `incomplete`."""

    def __init__(self, layout: Table, marked: bool) -> None:
        self.layout, self.marked = layout, marked


class _Table:
    def __init__(self, write: Write, layout: Table, marked: bool) -> None:
        self._write, self._layout, self._marked = write, layout, marked
        self.rows = self.provisional = 0

    def check_fields(self, fields: tuple[str, ...]) -> None:
        if fields != self._layout.fields:
            if self._layout.fields:
                raise Conflict("the view got other fields during the export; run it again")
            raise _NeedsColumns(Table(fields), self._marked)

    def add(self, advertisers: Sequence[str], windows: Sequence[Window], *more: object) -> None:
        """Each window has its advertiser. `more` ends each row."""
        layout = self._layout.with_types(types_in(*windows))
        runs = [(mark, len([*some])) for mark, some in groupby(map(methodcaller("get", "incomplete", False), windows))]
        marked = self._marked or any(mark for mark, _ in runs)
        if layout != self._layout or marked != self._marked:
            raise _NeedsColumns(layout, marked)
        end = 0
        for is_incomplete, count in runs:
            own = slice(end, end := end + count)
            cells = layout.cells(advertisers[own], windows[own])
            rows, kinds = len(cells[0]), cells[[*layout.columns].index("kind")]
            self._write([*cells, *([each] * rows for each in (*more, *[is_incomplete] * marked))])
            self.rows += rows
            self.provisional += rows - kinds.count("exact")


async def _write(
    args: argparse.Namespace, more: Columns, fill: Callable[[_Table, Progress], Awaitable[T]]
) -> tuple[_Table, T]:
    """A file has only the columns that it needs, so the usual file fits the usual table. It starts anew for more."""
    layout, marked = Table(), False
    with whole_file(args.output) as file:
        while True:
            file.seek(0)
            file.truncate()
            file.write(codecs.BOM_UTF8 if args.bom else b"")
            columns = layout.columns | more | ({"incomplete": bool} if marked else {})
            try:
                with WRITERS[args.format](file, columns) as write, Progress("exporting") as progress:
                    result = (table := _Table(write, layout, marked)), await fill(table, progress)
                break
            except _NeedsColumns as need:
                layout, marked = need.layout, need.marked
    if marked:
        note("An accepted loss may have left some counts too low; see the incomplete column.")
    return result


async def _export_range(args: argparse.Namespace) -> None:
    if args.all == bool(args.advertisers):
        raise Invalid("name the advertisers to export, or pass --all")
    if args.start is None:
        raise Invalid("--from is required")
    start, end = options.range_of(args, args.tz)

    async def fill(table: _Table, progress: Progress) -> bool:
        narrowing = args.view, options.where_of(args)
        pages = Pages(client, start, end, args.campaign, args.step or "minute", args.tz, args.skip_empty, *narrowing)
        done, stale = 0, False
        async with aclosing(pages.of(advertisers)) as answers:
            async for answer in answers:
                if answer is not None:
                    stale |= answer["stale"]
                    table.check_fields(tuple(answer.get("fields", ())))
                    windows = answer["windows"]
                    if args.skip_empty:
                        windows = [each for each in windows if has_events(each) or each.get("incomplete")]
                    table.add([answer["advertiser"]] * len(windows), windows, answer["as_of"], answer["stale"])
                done += 1
                planned = len(advertisers) * pages.for_each_advertiser
                progress.show(done, planned + pages.extra, plural(table.rows, "row"))
        return stale

    async with AsyncClient(options.access(args)) as client:
        advertisers = [*dict.fromkeys(args.advertisers)] or [*await list_advertisers(client)]
        if args.all and args.skip_empty:
            advertisers = await _with_events(client, advertisers, start, end)
        table, stale = await _write(args, {"as_of": datetime, "stale": bool}, fill)
    if args.output:
        note(f"Wrote {plural(table.rows, 'row')} to {args.output}; {table.provisional:,} of them provisional.")
    if stale:
        note("Some counts were STALE; see the as_of and stale columns.")


async def _with_events(client: AsyncClient, advertisers: list[str], start: int, end: int) -> list[str]:
    """Leaves out those that one answer for the whole network shows to have none, which saves a request for each."""
    span = start * MINUTE_MS, end * MINUTE_MS
    try:
        answer = await client.network_counts(*span, step="total", top=limits.BREAKDOWN_ROWS)
    except (Conflict, Invalid):  # An upgrade is unfinished, or the answer would be too large.
        return advertisers
    [window] = answer["windows"]
    if answer["stale"] or window.get("incomplete") or has_events({"other": window["other"]}):
        return advertisers
    return [name for name in advertisers if name in window["advertisers"]]


async def _export_changes(args: argparse.Namespace) -> None:
    """The state moves on only once the file is durable, so a crash repeats changes and never skips one."""
    if args.advertisers or args.end or args.campaign or args.skip_empty or args.tz != "UTC":
        raise Invalid("--changes has every window, in UTC; leave out advertisers, --to, --campaign, --skip-empty, --tz")
    if args.view or args.where:
        raise Invalid("--changes has the campaigns' counts, and no views; export a view with --from and --to")
    after, start = _read_state(args.state), options.minute_of(args.start or "0", "--from") * MINUTE_MS
    if args.output and (Path(args.output).is_file() or Path(args.output).resolve() == args.state.resolve()):
        raise Invalid(f"{args.output} exists, and its changes won't come again; load and remove it, or name another")

    async def ask(cursor: str | None) -> Reply:
        try:
            return await client.undecoded_changes(cursor, start, args.step)
        except Expired as error:
            raise Expired(f"{error}. To do that here, remove {args.state}") from None

    async def fill(table: _Table, progress: Progress) -> tuple[str, list[str]]:
        expired, asking = list[str](), asyncio.create_task(ask(after))
        try:
            while True:
                reply = await asking
                end = reply.body.rfind(b"\n", 0, -1) + 1
                [last] = _lines_in(reply, end, len(reply.body))
                if last["more"]:  # The cluster works on it meanwhile.
                    asking = asyncio.create_task(ask(last["cursor"]))
                at = 0
                while at < end:
                    windows = _lines_in(reply, at, at := reply.body.index(b"\n", min(at + PIECE_BYTES, end - 1)) + 1)
                    table.add([*map(itemgetter("advertiser"), windows)], windows)
                    await asyncio.sleep(0)
                progress.show(table.rows, None, plural(table.rows, "row"))
                expired += (f"{each['from']} to {each['to']}" for each in last.get("expired", ()))
                if not last["more"]:
                    break
        finally:
            asking.cancel()
            await asyncio.gather(asking, return_exceptions=True)
        if missing := [f"partition {each['partition']}: {each['reason']}" for each in last.get("unavailable", ())]:
            raise Unavailable(f"some changes are unavailable, so the state stays; {'; '.join(missing)}")
        return last["cursor"], expired

    async with AsyncClient(options.access(args)) as client:
        with whole_file(str(args.state)) as state:
            table, (cursor, expired) = await _write(args, {}, fill)
            if args.output:
                disk.sync_path(Path(args.output).absolute().parent)
            for span in dict.fromkeys(expired):
                note(f"Changes from {span} EXPIRED or were lost unsent, so your table may be out of date there.")
            state.write(msgspec.json.encode(_State(cursor)) + b"\n")
    if args.output:
        note(f"Wrote {plural(table.rows, 'row')} to {args.output}.")


def _lines_in(reply: Reply, start: int, end: int) -> Any:
    return replace(reply, body=reply.body[start:end]).json_lines()


def _read_state(path: Path) -> str | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_State).cursor
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise Invalid(f"{path} is not a state that `kestrel export --changes` wrote: {error}") from None
