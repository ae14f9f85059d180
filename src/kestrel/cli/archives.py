"""The flags of `kestrel up` and `kestrel node` that name buckets."""

import argparse
import os

from kestrel.errors import Invalid
from kestrel.storage.bucket import bucket_url
from kestrel.storage.bucket_variables import check_variables


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--archive", metavar="s3://BUCKET/PREFIX", help="keep old records there; AWS_* variables give the keys")
    add("--moved-from", metavar="s3://BUCKET/PREFIX", help="this cluster's former --archive; delete what expires there")


def given(args: argparse.Namespace) -> tuple[str, str]:
    """`--archive` and `--moved-from`, checked. Each is empty if it is absent."""
    archive, moved_from = (bucket_url(each) if each else "" for each in (args.archive, args.moved_from))
    if moved_from and archive in ("", moved_from):
        raise Invalid("--moved-from needs another bucket or prefix as --archive: the one that the cluster has moved to")
    if archive:
        check_variables(os.environ)
    return archive, moved_from
