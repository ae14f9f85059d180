"""Picks the subcommand and imports only its module, so that every command starts quickly.

A command's module has a docstring (its help, with an example), `add_arguments(parser)` and `run(args) -> int`.
"""

import argparse
import contextlib
import gc
import importlib
import io
import os
import signal
import sys
import warnings
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any

from kestrel.cli.output import printable
from kestrel.errors import Conflict, KestrelError

COMMANDS = {
    "demo": ("kestrel.cli.demo", "run a local cluster with live traffic, a click farm and its replay"),
    "up": ("kestrel.cli.up", "start and supervise a cluster on this machine"),
    "node": ("kestrel.cli.node", "run one node of a cluster that spans machines"),
    "machine": ("kestrel.cli.machine", "run and supervise all the nodes of one machine"),
    "cluster": ("kestrel.cli.cluster", "change a running cluster"),
    "status": ("kestrel.cli.status", "show nodes, partitions, lag and background work"),
    "token": ("kestrel.cli.token", "print a new token"),
    "send": ("kestrel.cli.send", "send the events in a file"),
    "import": ("kestrel.cli.load", "load history from files, and wait until it is counted"),
    "consume": ("kestrel.cli.consume", "send the events of a Kafka topic"),
    "collect": ("kestrel.cli.collect", "count impressions and clicks from browsers, by signed tracking links"),
    "counts": ("kestrel.cli.counts", "show or follow an advertiser's counts"),
    "breakdown": ("kestrel.cli.breakdown", "count events by publisher, address, user or advertiser"),
    "export": ("kestrel.cli.export", "write counts as CSV, JSON or Parquet"),
    "replay": ("kestrel.cli.replay", "recount history under new fraud rules"),
    "measure": ("kestrel.cli.measure", "declare sums and views: add up a price, or count by other fields"),
    "audit": ("kestrel.cli.audit", "recount the raw log and compare it with the exact counts"),
    "invoice": ("kestrel.cli.invoice", "set rates; issue, list, show and verify invoices"),
    "backup": ("kestrel.cli.backup", "copy a running cluster into a folder, or update that copy"),
    "restore": ("kestrel.cli.restore", "load a backup into a new cluster"),
    "bench": ("kestrel.cli.bench", "measure freshness and throughput under the standard load"),
}
_MAY_BE_EMPTY = ("--note", "--notice", "--null", "--search")
"""Their empty text means what it says."""
_START_CLUSTERS = ("up", "node", "machine", "demo", "bench")
"""There a later flag overrides an earlier one, as service files expect."""


class _ShowVersion(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> None:
        from kestrel.levels import RELEASE

        print("kestrel", RELEASE)
        parser.exit()


class _StoreOnce(argparse.Action):
    """argparse keeps only the last of a flag's values, so `--campaign a --cpc 1 --campaign b --cpc 2` would drop a."""

    _first: object = None

    def __call__(self, parser: object, namespace: object, values: object, option_string: object = None) -> None:
        if self._first not in (None, values):
            raise argparse.ArgumentError(self, "is given twice, and takes one value; keep one, or run two commands")
        self._first = values
        setattr(namespace, self.dest, values)


class _StrictParser(argparse.ArgumentParser):
    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.register("action", None, _StoreOnce)


def build_parser(chosen: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="kestrel",
        description="Live and exact counts of ad impressions and clicks.",
        epilog="New here? Try `kestrel demo`. `kestrel COMMAND --help` shows a command's options and an example.",
    )
    parser.add_argument("--version", action=_ShowVersion, nargs=0, help="show the version and exit")
    kind = argparse.ArgumentParser if chosen in _START_CLUSTERS else _StrictParser
    commands = parser.add_subparsers(title="commands", metavar="COMMAND", parser_class=kind)
    for name, (module_name, summary) in COMMANDS.items():
        command = commands.add_parser(name, help=summary, formatter_class=argparse.RawDescriptionHelpFormatter)
        if name == chosen:
            module = importlib.import_module(module_name)
            command.description = module.__doc__
            command.set_defaults(run_command=module.run)
            module.add_arguments(command)
    return parser


def _parse(parser: argparse.ArgumentParser, arguments: list[str]) -> argparse.Namespace:
    """Words the commonest slips better than argparse, which lists every command whatever went wrong."""
    first = arguments[0] if arguments else None
    if first is not None and first not in (*COMMANDS, "-h", "--help", "--version"):
        if first.startswith("-"):
            parser.error("options go after the command, as in: kestrel status --dir data")
        from difflib import get_close_matches

        guess = get_close_matches(first, COMMANDS, 1)
        advice = f"did you mean {guess[0]!r}?" if guess else "`kestrel --help` lists them"
        parser.error(f"{first!r} is not a command; {advice}")
    _refuse_empty(parser, arguments)
    args, unknown = parser.parse_known_args(arguments)
    if unknown:
        parser.error(f"{first} doesn't take {' '.join(unknown)}; see `kestrel {first} --help`")
    return args


def _refuse_empty(parser: argparse.ArgumentParser, arguments: list[str]) -> None:
    """An unset shell variable must not pass for a flag that was left out, which often means all, or the default."""
    for before, word in pairwise(arguments):
        flag, equals, value = word.partition("=")
        name = flag if word else before
        is_empty = not word or (flag.startswith("--") and equals and not value)
        if is_empty and name not in _MAY_BE_EMPTY and (arguments[0], name) != ("token", "--name"):
            parser.error(f"the argument after {name[:64]} is empty; is a shell variable unset?")


def _fail(message: str, status: int) -> int:
    print(f"kestrel: {printable(message)}", file=sys.stderr)
    return status


def _run(args: argparse.Namespace) -> int:
    try:
        status: int = args.run_command(args)
    except (KestrelError, OSError, UnicodeError):
        raise
    except Exception as error:
        if "is_client" not in args:
            raise
        from kestrel.cli.releases import mismatch

        if cause := mismatch(args):
            raise Conflict(cause) from error
        raise
    return status


@contextlib.contextmanager
def _without_collections() -> Iterator[None]:
    """What a command imports lasts as long as its process, so the garbage collector need never visit it."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def main(argv: Sequence[str] | None = None) -> int:
    arguments = list(sys.argv[1:] if argv is None else argv)
    if arguments[:1] == ["help"]:
        arguments = [*arguments[1:], "--help"]
    # NumPy would otherwise start a thread for each core on import, in every process.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        with _without_collections() if argv is None else contextlib.nullcontext():
            parser = build_parser(arguments[0] if arguments else None)
        args = _parse(parser, arguments)
        if "run_command" not in args:
            parser.print_help()
            return 2
        status = _run(args)
        sys.stdout.flush()
        return status
    except KeyboardInterrupt:
        # Ctrl-C can land between making a coroutine and awaiting it.
        warnings.filterwarnings("ignore", "coroutine .* was never awaited")
        return _fail("interrupted", 128 + signal.SIGINT)
    except BrokenPipeError:
        # The reader (`head`, say) has left. Python flushes stdout again on exit, which must not fail too.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 128 + signal.SIGPIPE
    except KestrelError as error:
        return _fail(str(error), 1)
    except UnicodeEncodeError as error:
        return _fail(f"{error.object[:80]!r} is not text in this terminal's encoding; use a UTF-8 locale", 1)
    except OSError as error:
        return _fail(f"{error.filename}: {error.strerror}" if error.filename else str(error), 1)
