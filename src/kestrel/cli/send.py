"""Send the events in files, and return once each is saved, pending or rejected.

Sending a file twice is safe: an event counts once. The exit status is 1 if any row was rejected, or
repeats the id of an event that differs from it.

examples:
  kestrel send events.ndjson --dir data
  cat events.ndjson | kestrel send - --wait
"""

import argparse

from kestrel.cli import files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    files.add_arguments(parser, patience="1m")
    parser.add_argument("--wait", action="store_true", help="also wait until late events are counted")


def run(args: argparse.Namespace) -> int:
    return files.run(args, wait=args.wait)
