"""What `send` and `import` share: the options that describe a file, and the run itself."""

import argparse
import asyncio
import re
import shlex
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

from kestrel.cli import options
from kestrel.cli.output import note, print_json, say
from kestrel.cli.progress import Progress
from kestrel.client import AsyncClient
from kestrel.client.tasks import task_group
from kestrel.counting.types import BUILT_IN_TYPES, MOST_ADDED_TYPES, TYPE_NAME
from kestrel.errors import Invalid, KestrelError
from kestrel.loading.amounts import MARKS
from kestrel.loading.claiming import Spool, source_names
from kestrel.loading.cleaning import Spelling
from kestrel.loading.duplicates import COMPARED_ROWS, REMEMBERED_IDS, Duplicates
from kestrel.loading.loader import Loader
from kestrel.loading.mapping import FIELDS, Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import bytes_of, column_key, shown
from kestrel.loading.screening import Screen
from kestrel.loading.source import FORMATS, Layout, Source
from kestrel.loading.timeformat import TimeFormat
from kestrel.settings import MINUTE_MS
from kestrel.times import format_duration, format_time, parse_duration
from kestrel.words import plural


def add_arguments(parser: argparse.ArgumentParser, patience: str) -> None:
    parser.add_argument(
        "files", nargs="+", metavar="FILE", help="NDJSON, JSON, CSV, TSV, a W3C log or Parquet; - for standard input"
    )
    options.add_cluster(parser)

    add = parser.add_argument_group("the file").add_argument
    add("--format", choices=FORMATS, help="default: from the content")
    add("--delimiter", metavar="CHARACTER", help="default: whichever of comma, semicolon, tab and bar the file uses")
    add("--no-header", action="store_true", help="the first line is data; columns are numbered from 1")
    add("--encoding", default="utf-8-sig", help="default: UTF-8")
    add("--replace-bad-bytes", action="store_true", help="read bytes that aren't text as U+FFFD, also in ids and names")

    add_mapping(parser, "for a file without ids: make them from the file and row; needs --source")

    add = parser.add_argument_group("made ids").add_argument
    add("--source", metavar="NAME", help="the name by which the cluster remembers this file; use the same each time")
    add(
        "--id-salt", metavar="NAME", help="this source has other events than one that it resembles; repeat it each time"
    )
    add("--apart-from", action="append", default=[], metavar="SOURCE", help="that source holds other events than this")

    add = parser.add_argument_group("the run").add_argument
    add("--dry-run", action="store_true", help="print the events as NDJSON and send nothing")
    add("--add-type", action="append", default=[], metavar="TYPE", help="for --dry-run: a type that the cluster has")
    add("--rejects", metavar="FILE", help="where rejected rows go (default: NAME.rejects.ndjson, in this folder)")
    add("--count-again", action="store_true", help="send a file although its rows may count a second time")
    add("--from-line", type=options.positive, default=1, metavar="N", help="start the first file at this line")
    add("--concurrency", type=options.positive, default=8, metavar="N", help="requests in flight (default: 8)")
    add("--timeout", default=patience, metavar="DURATION", help=f"give up after no progress for this long ({patience})")


def add_mapping(parser: argparse.ArgumentParser, made_ids: str) -> None:
    add = parser.add_argument_group("the mapping", f"The fields are {', '.join(FIELDS)}.").add_argument
    add("--map", action="append", default=[], metavar="FIELD=COLUMN,...", help="a field's column; A+B joins two")
    add("--set", action="append", default=[], metavar="FIELD=VALUE", help="give a field one value in every row")
    add("--make-ids", action="store_true", help=made_ids)
    add("--value", action="append", default=[], metavar="FIELD:OLD=NEW", help="replace a value: type:1=impression")
    add("--null", action="append", default=[], metavar="TEXT", help="a text that means 'no value', such as NA")
    add("--click-column", metavar="COLUMN", help="each row is an impression, and also a click where this is 1")
    add("--amount", action="append", default=[], metavar="FIELD[=COLUMN]", help="a sum's field: read 1,234.50 or 2,50")
    add("--decimal", choices=MARKS, help="the decimal mark, which says what 1.250 and 1,250 mean")
    add("--key", action="append", default=[], metavar="FIELD[=COLUMN]", help="a view's field: read it as text")
    add("--without", action="append", default=[], metavar="FIELD", help="let these events miss that sum or view")
    add("--optional", action="append", default=[], metavar="KEY", help="a key that few events have: don't wait for it")
    add("--drop-unmapped", action="store_true", help="leave other columns out of the raw log")
    add("--clean", action="store_true", help="trim ids and names, and give their accents one spelling")
    add("--verbatim", action="store_true", help="take text exactly as written: spaces, accents, names such as 2.0")
    add("--time-format", metavar="FORMAT", help="s, ms, us, ns, excel, or a pattern: '%%d/%%m/%%Y %%H:%%M:%%S'")
    add("--tz", metavar="ZONE", help="the zone of times without an offset: UTC, Asia/Shanghai or +08:00")
    add("--shift", metavar="DURATION", default="0", help="move every time later, to try an old sample: 4800d")


def run(args: argparse.Namespace, wait: bool) -> int:
    layout, mapping = _layout(args), replace(mapping_of(args), id_salt=args.id_salt, added_types=_assumed_types(args))
    names = _source_names(args)
    sources = [Source(name, layout, mapping) for name in args.files]
    stem = "stdin" if args.files[0] == "-" else Path(args.files[0]).name
    path = Path(args.rejects or f"{stem}.rejects.ndjson")
    if path.exists() and any(name != "-" and path.samefile(name) for name in args.files):
        raise Invalid(f"{path} is an input file; name another with --rejects")
    rejects = Rejects(path, {source.name for source in sources if source.size is not None})
    duplicates = Duplicates()
    try:
        if args.dry_run:
            _print_events(sources, args.from_line, rejects, duplicates)
        else:
            asyncio.run(_load(args, sources, names, rejects, duplicates, wait))
    finally:
        rejects.close()
        if rejects.count:
            note(f"{plural(rejects.count, 'row')} rejected; {rejects.path} has each with its line and reason:")
        for name, reject in rejects.examples:
            note(f"  {name}, line {reject.line:,}: {reject.reason}")
        _explain_duplicates(duplicates, rejects)
    for source in sources:
        if source.is_empty:
            note(f"{source.name} holds no events.")
    return 1 if rejects.count or duplicates.differing else 0


def _assumed_types(args: argparse.Namespace) -> tuple[str, ...]:
    """A dry run has no cluster to ask."""
    types = tuple({*args.add_type} - {*BUILT_IN_TYPES})
    if types and not args.dry_run:
        raise Invalid("--add-type is only for --dry-run; add a type to the cluster with `kestrel cluster set`")
    if len(types) > MOST_ADDED_TYPES or not all(map(TYPE_NAME.fullmatch, types)):
        raise Invalid(f"--add-type takes up to {MOST_ADDED_TYPES} names that match {TYPE_NAME.pattern}")
    return types


def _source_names(args: argparse.Namespace) -> list[str]:
    """One for each file, if ids are made."""
    if not args.make_ids and (args.source is not None or args.apart_from):
        raise Invalid("--source and --apart-from need --make-ids; a file with ids needs none")
    if args.make_ids and args.source is None and not args.dry_run:
        raise Invalid(
            "--make-ids needs --source NAME. The cluster remembers the file by that name, so that no row counts "
            "twice. Use the same name whenever you import this file"
        )
    return [] if args.source is None else source_names(args.source, args.files)


def _explain_duplicates(duplicates: Duplicates, rejects: Rejects) -> None:
    if duplicates.count:
        note(
            f"{plural(duplicates.count, 'duplicate')} will not count: each has the advertiser, type and id of another "
            f"event within {format_duration(duplicates.window_ms)}."
        )
    for name, line, repeated in duplicates.examples:
        note(f"  {name}, line {line:,}: id {shown(repeated)}")
    if duplicates.differing:
        note(
            f"{duplicates.differing:,} of them differ from that event in campaign, user, time or amount; "
            f"{rejects.path} has their lines. An event can't be corrected. If those rows are other events, import "
            "only them, with ids of their own, as in --map id=campaign+id."
        )
    if not duplicates.is_complete:
        note(f"Duplicates were looked for within each {REMEMBERED_IDS:,} ids. The cluster finds them all.")


def _pair(text: str, flag: str, shape: str) -> tuple[str, str]:
    left, equals, right = text.partition("=")
    if not (left and equals and right):
        raise Invalid(f"{flag} {text!r} should look like {flag} {shape}")
    return left, right


def _field(name: str) -> str:
    """An event's own fields may be spelled loosely. Any other name makes a new field of just that name."""
    return column_key(name) if column_key(name) in FIELDS else name.strip()


def _named_columns(items: Sequence[str], flag: str) -> dict[str, str]:
    pairs = [_pair(item if "=" in item else f"{item}={item}", flag, "price") for item in items]
    if len({_field(name) for name, _ in pairs}) < len(set(pairs)):
        raise Invalid(f"{flag} names a field twice; keep one")
    return {_field(name): column for name, column in pairs}


def mapping_of(args: argparse.Namespace) -> Mapping:
    pairs = [_pair(item, "--map", "campaign=creative_id") for items in args.map for item in items.split(",")]
    constants = [_pair(item, "--set", "advertiser=acme") for item in args.set]
    for flag, given in ("--map", pairs), ("--set", constants):
        meanings: dict[str, str] = {}
        for name, meaning in given:
            if re.search(r",[^,=]+=", meaning):
                raise Invalid(f"{flag} {name}={meaning} would be one value; repeat {flag} for each field")
            if meanings.setdefault(_field(name), meaning) != meaning:
                raise Invalid(f"{flag} names {_field(name)} twice; keep one")
    values: dict[str, dict[str, str]] = {}
    for item in args.value:
        name, colon, change = item.partition(":")
        old, equals, new = change.rpartition("=")
        if not (colon and equals):
            raise Invalid(f"--value {item!r} should look like --value type:1=impression")
        if re.search(r"=[^,]*,", old):
            raise Invalid(f"--value {item} would be one replacement; repeat --value for each")
        if values.setdefault(_field(name), {}).setdefault(old, new) != new:
            raise Invalid(f"--value names {name}:{old} twice; keep one")
    if args.clean and args.verbatim:
        raise Invalid("--clean and --verbatim contradict each other; keep one")
    if args.decimal == "comma" and not args.amount:
        raise Invalid("--decimal comma applies only to the columns that --amount names; add --amount FIELD")
    columns = {_field(name): tuple(names.split("+")) for name, names in pairs}
    amounts, keys = _named_columns(args.amount, "--amount"), _named_columns(args.key, "--key")
    for name, column in (amounts | keys).items():
        if column != name and name in (*columns, *(_field(each) for each, _ in constants)):
            raise Invalid(f"{name} has two columns or values; leave ={column} out")
        if "." in column:  # It may be a path, and only --map follows those.
            columns.setdefault(name, (column,))
    return Mapping(
        columns=columns,
        amounts=amounts,
        keys=keys,
        decimal=MARKS.get(args.decimal),
        without=tuple(args.without),
        optional=tuple(map(column_key, args.optional)),
        constants={_field(name): value for name, value in constants},
        values=values,
        nulls=tuple(args.null),
        click_column=args.click_column,
        time=TimeFormat(args.time_format, args.tz, parse_duration(args.shift, "--shift")),
        drop_unmapped=args.drop_unmapped,
        spelling=Spelling.CLEAN if args.clean else Spelling.VERBATIM if args.verbatim else Spelling.UNDECLARED,
        make_ids=args.make_ids,
    )


def _layout(args: argparse.Namespace) -> Layout:
    delimiter = "\t" if args.delimiter in ("tab", r"\t") else args.delimiter
    if delimiter is not None and not (len(delimiter) == 1 and delimiter.isascii() and delimiter not in '"\r\n'):
        raise Invalid(f"--delimiter {delimiter!r} must be one ASCII character, or `tab`")
    checks_first = not (args.dry_run or args.make_ids)  # Neither sends anything before it has read the whole file.
    return Layout(args.format, delimiter, not args.no_header, args.encoding, args.replace_bad_bytes, checks_first)


def _print_events(sources: Sequence[Source], from_line: int, rejects: Rejects, duplicates: Duplicates) -> None:
    for source in sources:
        for part in (part for part in source.parts() if part.last_line >= from_line):
            part.check_start()
            decoded = (events := part.events()).decoded(source.mapping.added_types)
            skipped = dict.fromkeys(range(events.lines.searchsorted(from_line)), "")
            duplicates.add(source.name, events.lines, decoded.without(skipped))
            valid = events.without(decoded.reasons | skipped)
            sys.stdout.buffer.write(bytes_of(valid.json))
            rejects.add(source.name, [reject for reject in valid.rejects if reject.line >= from_line])
            sys.stdout.buffer.flush()
            if duplicates.held >= COMPARED_ROWS:
                duplicates.judge_by_order(rejects)
        from_line = 1
    duplicates.judge_by_order(rejects)


async def _load(
    args: argparse.Namespace,
    sources: Sequence[Source],
    names: Sequence[str],
    rejects: Rejects,
    duplicates: Duplicates,
    wait: bool,
) -> None:
    began = time.monotonic()
    async with AsyncClient(options.access(args)) as client, AsyncExitStack() as cleanup:
        patience = parse_duration(args.timeout, "--timeout") / 1000
        loader = Loader(client, rejects, duplicates, args.concurrency, patience, args.count_again)
        try:
            async with task_group() as tasks:
                await loader.learn_settings(sources)
                showing = tasks.create_task(_show_progress(loader, sources))
                if names:
                    spool = Spool(cleanup.enter_context(tempfile.TemporaryFile()))  # noqa: SIM115
                    named = dict(zip(names, sources, strict=True))
                    await loader.claim(named, args.from_line, spool, args.apart_from)
                await loader.load(sources, args.from_line, wait)
                showing.cancel()
        except (KestrelError, OSError, asyncio.CancelledError) as error:
            _explain_stop(loader, sources, error)
            raise
    seconds = time.monotonic() - began
    _explain_uncovered(loader.screen)
    if args.json:
        summary = {
            "saved": loader.saved,
            "pending": loader.pending,
            "rejected": rejects.count,
            "duplicates": duplicates.count,
            "differing": duplicates.differing,
            "uncovered": sorted(loader.screen.uncovered),
        }
        print_json(
            {
                **summary,
                "rejects_file": str(rejects.path) if rejects.count or duplicates.differing else None,
                "seconds": round(seconds, 3),
            }
        )
        return
    repeats = f"; {duplicates.count:,} of them will not count, as duplicates" if duplicates.count else ""
    say(f"{loader.saved:,} saved, {loader.pending:,} pending, {rejects.count:,} rejected, in {seconds:.1f} s{repeats}")
    if loader.pending:
        note("Pending events came late. They are durable, and are counted shortly whether or not anyone waits.")


def _explain_uncovered(screen: Screen) -> None:
    for flag, minute in sorted(screen.uncovered.items()):
        name, value = flag.split(" ", 1)
        command = f"kestrel measure {name} {shlex.quote(value)} --from {format_time(minute * MINUTE_MS)}"
        note(f"Warning: the {name[2:]} {value} does not cover all the imported minutes. To cover them, run: {command}")


def _explain_stop(loader: Loader, sources: Sequence[Source], cause: BaseException) -> None:
    stopped = f"Stopped after {plural(loader.saved + loader.pending, 'event')}. Running this again is safe."
    if loader.has_lost:
        note("The cluster has lost events that it had taken, as in a restore. Send every file again, from its start.")
    elif isinstance(cause, KestrelError) and not isinstance(cause, Invalid):
        # A cluster that is gone, or that no longer takes the token, may be restored without what it had taken.
        if loader.saved or loader.pending:
            note(stopped)
    elif not loader.sending:
        note("Everything was sent and is durable. The cluster counts what is pending whether or not anyone waits.")
    elif loader.saved or loader.pending:
        index, line = loader.resume_at
        first = "" if index == 0 else f"leave out the files before {shlex.quote(sources[index].name)} and "
        unless = "If the cluster has not been restored and loses no data, you can skip what was sent"
        note(f"{stopped} {unless}: {first}add --from-line {line}" if (index, line) > (0, 1) else stopped)


async def _show_progress(loader: Loader, sources: Sequence[Source]) -> None:
    total = None if any(source.size is None for source in sources) else sum(source.size or 0 for source in sources)
    with Progress("reading before it sends") as progress:
        while loader.claiming:
            rows = plural(sum(source.row_ids.rows for source in sources), "row")
            progress.show(sum(source.bytes_read for source in sources), total, rows)
            await asyncio.sleep(0.2)
    began = time.monotonic()
    with Progress("sending") as progress:
        while loader.sending:
            sent = loader.saved + loader.pending
            rate = sent / (time.monotonic() - began + 0.001)
            detail = f"{sent:,} events, {rate:,.0f}/s, {loader.rejects.count:,} rejected"
            progress.show(sum(source.bytes_read for source in sources), total, detail)
            await asyncio.sleep(0.2)
    with Progress("waiting until counted") as progress:
        while True:
            progress.show(loader.saved, loader.saved + loader.pending, f"{loader.pending:,} pending")
            await asyncio.sleep(0.2)
