"""`kestrel cluster admin-token`, which needs only the secret, and no running cluster."""

import argparse
import re
from pathlib import Path

from kestrel.cli.output import say
from kestrel.cluster.secret_files import read_secret
from kestrel.errors import Invalid
from kestrel.http.tokens import Kind, Tokens

CLUSTER_FILE = "cluster-id"
"""Lies beside the secret's file. `kestrel up` writes it, and on machines the operator may."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("secret_file", type=Path, metavar="SECRET_FILE")
    parser.add_argument(
        "--cluster",
        metavar="ID",
        help=f"needed after `restore --end-tokens` (default: the id in the file {CLUSTER_FILE} beside the secret)",
    )


def run(args: argparse.Namespace) -> int:
    say(make(read_secret(args.secret_file), args.secret_file.parent, args.cluster))
    return 0


def make(secret: str, folder: Path, cluster: str | None = None) -> str:
    """An admin token for that cluster, or else for the one that the folder names, if it names any."""
    source = "--cluster"
    if cluster is None and (path := folder / CLUSTER_FILE).exists():
        source, cluster = str(path), path.read_text("utf-8-sig", "replace").strip()
    if cluster is not None and not re.fullmatch("[0-9a-f]{16}", cluster):
        raise Invalid(f"{source} must be a cluster's id, which has 16 hexadecimal digits; `kestrel restore` prints it")
    return Tokens(secret).mint(Kind.ADMIN, between=(cluster,) if cluster else ())
