"""Options that several commands share."""

import argparse
import re
import shlex
from datetime import datetime

from kestrel.client import Access
from kestrel.errors import Invalid
from kestrel.serving.calendar import zone_named
from kestrel.settings import MINUTE_MS
from kestrel.times import format_minute, now_ms, parse_duration, parse_minute

STEPS = ("minute", "hour", "day", "month", "total")
TIME_HELP = "2027-01-04T12:00:00Z, a date, epoch milliseconds, `now`, or how long ago, such as 90m or 7d"


def add_cluster(parser: argparse.ArgumentParser, json: bool = True) -> None:
    parser.add_argument(
        "--dir", help="the folder of a cluster started by `kestrel up` (or set KESTREL_URL and KESTREL_TOKEN)"
    )
    parser.set_defaults(is_client=True)
    if json:
        parser.add_argument("--json", action="store_true", help="print JSON")


def access(args: argparse.Namespace) -> Access:
    return Access.from_dir(args.dir) if args.dir else Access.from_env()


def command(args: argparse.Namespace, *words: object) -> str:
    """A command to suggest, which finds the same cluster."""
    return shlex.join(["kestrel", *map(str, words), *(["--dir", args.dir] if args.dir else [])])


def add_range(parser: argparse.ArgumentParser, default_start: str | None) -> None:
    parser.add_argument(
        "--from",
        dest="start",
        metavar="TIME",
        default=default_start,
        required=default_start is None,
        help=TIME_HELP + (f" (default: {default_start})" if default_start else ""),
    )
    parser.add_argument("--to", dest="end", metavar="TIME", help="the end, not included (default: this minute's end)")


def add_rollup(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--campaign", help="only this campaign")
    parser.add_argument("--step", choices=STEPS, default="minute", help="the length of a window (default: minute)")
    parser.add_argument("--tz", default="UTC", help="the IANA zone of dates, hours, days and months (default: UTC)")


def add_where(parser: argparse.ArgumentParser, subject: str) -> None:
    about = "Repeat it for more fields, or for other values of one. An empty value matches null."
    parser.add_argument("--where", action="append", metavar="FIELD=VALUE", help=f"{subject}. {about}")


def where_of(args: argparse.Namespace) -> dict[str, list[str]]:
    where: dict[str, list[str]] = {}
    for text in args.where or ():
        field, equals, value = text.partition("=")
        if not (field and equals):
            raise Invalid(f"--where {text!r} is not FIELD=VALUE; write it like country=DE")
        where.setdefault(field, []).append(value)
    return where


def add_output(parser: argparse.ArgumentParser) -> None:
    """`output` is None for standard output."""
    parser.add_argument(
        "-o",
        "--output",
        type=lambda name: None if name == "-" else name,
        metavar="FILE",
        help="default: standard output",
    )


def minute_of(text: str, flag: str, zone: str = "UTC") -> int:
    """A date, or a time without an offset, is read in `zone`."""
    if text == "now":
        return now_ms() // MINUTE_MS
    if re.fullmatch(r"([\d.]+[smhd])+", text):
        return (now_ms() - parse_duration(text, flag)) // MINUTE_MS
    if not re.match(r"\d{4}-\d\d-\d\d", text):
        if not re.fullmatch(r"\d{12,14}|0", text):
            raise Invalid(f"{flag} {text!r} is not a time; give {TIME_HELP}")
        return parse_minute(text, flag)
    if re.fullmatch(r".{11}\d\d-\d\d", text):
        raise Invalid(f"{flag} {text!r} may end in minutes or in an offset; write the time as 14:10")
    try:
        moment = datetime.fromisoformat(text)
    except ValueError as error:
        raise Invalid(f"{flag} {text!r} is not a real time: {error}") from None
    return parse_minute(moment.replace(tzinfo=moment.tzinfo or zone_named(zone)).isoformat(), flag)


def range_of(args: argparse.Namespace, zone: str = "UTC") -> tuple[int, int]:
    """The minutes from --from up to --to."""
    start = minute_of(args.start, "--from", zone)
    end = minute_of(args.end, "--to", zone) if args.end else now_ms() // MINUTE_MS + 1
    if end <= start:
        raise Invalid(f"--to ({format_minute(end)}) must be later than --from ({format_minute(start)})")
    return start, end


def positive(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above zero")
    return int(text)
