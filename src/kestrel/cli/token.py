"""Print a new token, or revoke one.

An ingest token sends events and reads receipts. An advertiser token reads one advertiser's counts and invoices.

examples:
  kestrel token ingest --dir data
  kestrel token advertiser acme --dir data
  kestrel token revoke TOKEN --dir data
"""

import argparse

from kestrel.cli import options
from kestrel.cli.output import print_json, say
from kestrel.client import Client
from kestrel.client.transport import segment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    kinds = parser.add_subparsers(dest="kind", required=True, metavar="KIND")
    kinds.add_parser("ingest", help="for ad servers")
    kinds.add_parser("advertiser", help="for one advertiser").add_argument("advertiser")
    kinds.add_parser("admin", help="for everything")
    kinds.add_parser("revoke", help="end a token, given whole or by its id").add_argument("token")
    for kind in kinds.choices.values():
        options.add_cluster(kind)


def run(args: argparse.Namespace) -> int:
    with Client(options.access(args)) as client:
        if args.kind == "revoke":
            fields = args.token.split(".")
            token_id = fields[2] if len(fields) > 2 else args.token
            answer = client.call("DELETE", f"/v1/tokens/{segment(token_id)}")
            text = f"Revoked {token_id}."
        else:
            owner = {"advertiser": args.advertiser} if args.kind == "advertiser" else {}
            answer = client.call("POST", "/v1/tokens", {"kind": args.kind, **owner})
            text = answer["token"]
    if args.json:
        print_json(answer)
    else:
        say(text)
    return 0
