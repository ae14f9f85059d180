"""Load history from files, and wait until all of it is counted.

Running an import again is safe: an event counts once. The exit status is 1 if any row was rejected, or
repeats the id of an event that differs from it.

examples:
  kestrel import december.parquet --dir data
  kestrel import export.csv.gz --map id=request_id,campaign=line_item,time=date --set advertiser=acme \\
      --value type:view=impression --time-format '%d/%m/%Y %H:%M:%S' --tz Europe/Paris --dry-run | head
"""

import argparse

from kestrel.cli import files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    files.add_arguments(parser, patience="10m")
    parser.add_argument("--no-wait", action="store_true", help="return once everything is durable")


def run(args: argparse.Namespace) -> int:
    return files.run(args, wait=not args.no_wait)
