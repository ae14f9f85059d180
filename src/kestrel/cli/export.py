"""Write counts as CSV, JSON or Parquet: a row for each window and campaign, with its kind, version and epoch.

The file appears only once it is complete. In CSV, a name that a spreadsheet would run as a formula gets a leading '.

examples:
  kestrel export acme --from 2026-12-01 --to 2027-01-01 --step day -o december.csv --dir data
  kestrel export --all --from 1d --skip-empty -o yesterday.parquet
"""

import argparse
import asyncio
import os
import sys
from collections import deque
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO

from kestrel.cli import options
from kestrel.cli.output import note, plural
from kestrel.cli.progress import Progress
from kestrel.cli.writers import WRITERS, rows_of
from kestrel.client import AsyncClient, Counts
from kestrel.errors import Conflict, Invalid
from kestrel.serving import calendar
from kestrel.settings import MINUTE_MS

IN_FLIGHT = 8
DAYS_IN_PAGE = {"hour": 7, "day": 90}
MINUTES_IN_PAGE = 360


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("advertisers", nargs="*", metavar="ADVERTISER")
    parser.add_argument("--all", action="store_true", help="every advertiser")
    options.add_range(parser, default_start=None)
    options.add_rollup(parser)
    parser.add_argument("-o", "--output", metavar="FILE", help="default: standard output")
    parser.add_argument("--format", choices=WRITERS, help="default: from the file's name, or csv")
    parser.add_argument("--json", dest="format", action="store_const", const="json", help="the same as --format json")
    parser.add_argument("--skip-empty", action="store_true", help="leave out windows without events")
    options.add_cluster(parser, json=False)


def run(args: argparse.Namespace) -> int:
    if args.all == bool(args.advertisers):
        raise Invalid("name the advertisers to export, or pass --all")
    suffix = Path(args.output or "").suffix.lower()[1:]
    kind = args.format or suffix or "csv"
    if kind not in WRITERS:
        raise Invalid(f"can't write .{suffix} files; end the name in one of {', '.join(WRITERS)}, or pass --format")
    if kind == "parquet" and not args.output and sys.stdout.isatty():
        raise Invalid("Parquet is not text; name a file with -o")
    asyncio.run(_export(args, kind))
    return 0


async def _export(args: argparse.Namespace, kind: str) -> None:
    edges = _page_edges(*options.range_of(args, args.tz), args.step, args.tz)
    written = pages = provisional = stale = 0
    async with AsyncClient(options.access(args)) as client:
        advertisers = args.advertisers or [
            each["advertiser"] for each in (await client.call("GET", "/v1/advertisers"))["advertisers"]
        ]
        with _output(args.output) as file, WRITERS[kind](file) as write, Progress("exporting") as progress:
            async for answer in _answers(client, advertisers, edges, args):
                rows = rows_of(answer, args.skip_empty)
                write(rows)
                written, pages, stale = written + len(rows), pages + 1, stale + answer["stale"]
                provisional += sum(window["kind"] != "exact" for window in answer["windows"])
                progress.show(pages, len(advertisers) * (len(edges) - 1), plural(written, "row"))
    if args.output:
        note(f"Wrote {plural(written, 'row')} to {args.output}; windows still provisional: {provisional:,}.")
    if stale:
        note("Some counts were STALE; see the as_of and stale columns.")


async def _answers(
    client: AsyncClient, advertisers: list[str], edges: list[int], args: argparse.Namespace
) -> AsyncIterator[Counts]:
    """Every page in order, with several being fetched at a time."""

    async def fetch(advertiser: str, start: int, end: int) -> Counts:
        return await client.counts(advertiser, start, end, campaign=args.campaign, step=args.step, tz=args.tz)

    async def epochs(advertiser: str) -> object:
        whole = await client.counts(advertiser, edges[0], edges[-1], campaign=args.campaign, step="total")
        return whole["windows"][0].get("epochs")

    # Each page is a snapshot of its own, so a replay's switch could fall between two of them.
    is_paged = len(edges) > 2
    fetching: deque[asyncio.Task[Counts]] = deque()
    try:
        for advertiser in advertisers:
            before = await epochs(advertiser) if is_paged else None
            for start, end in pairwise(edges):
                fetching.append(asyncio.create_task(fetch(advertiser, start, end)))
                if len(fetching) >= IN_FLIGHT:
                    yield await fetching.popleft()
            if is_paged:
                while fetching:
                    yield await fetching.popleft()
                if await epochs(advertiser) != before:
                    raise Conflict(f"a new epoch reached {advertiser} during the export; run it again")
        while fetching:
            yield await fetching.popleft()
    finally:
        for task in fetching:
            task.cancel()
        await asyncio.gather(*fetching, return_exceptions=True)


def _page_edges(start: int, end: int, step: str, zone_name: str) -> list[int]:
    """Epoch milliseconds that cut the range into requests of a moderate size, and cut no window."""
    inner: Sequence[int] = ()
    if step == "minute":
        inner = range(start + MINUTES_IN_PAGE, end, MINUTES_IN_PAGE)
    elif days := DAYS_IN_PAGE.get(step):
        inner = calendar.edges(start, end, "day", calendar.zone_named(zone_name))[days:-1:days]
    return [minute * MINUTE_MS for minute in (start, *inner, end)]


@contextmanager
def _output(name: str | None) -> Iterator[BinaryIO]:
    if name is None:
        yield sys.stdout.buffer
        return
    path = Path(name).resolve()
    if path.exists() and not path.is_file():  # A pipe or a device must not be replaced.
        with path.open("wb") as file:
            yield file
        return
    if not path.parent.is_dir():
        raise Invalid(f"the folder {path.parent} does not exist")
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    try:
        with draft.open("wb") as file:
            yield file
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
