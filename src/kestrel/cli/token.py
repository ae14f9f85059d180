"""Print a new token, list the tokens, or revoke one.

An ingest token sends events and reads receipts. An advertiser token reads one advertiser's counts and invoices.
An analyst reads all counts and raw events, and changes rules. Finance reads all counts, sets rates and issues invoices.
A pacing token reads only today's spend. A reader reads all counts and spend, changes nothing, and sees no raw event.
An agency's token may do for each of its advertisers what that one's own token may.

examples:
  kestrel token ingest --dir data
  kestrel token advertiser acme --dir data
  kestrel token agency acme globex initech --dir data
  kestrel token analyst --name night-shift --expires-in 30d --dir data
  kestrel token list --dir data
  kestrel token revoke TOKEN --dir data
"""

import argparse
from typing import Any

from kestrel.cli import options
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.client import Client
from kestrel.client.transport import segment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    kinds = parser.add_subparsers(dest="kind", required=True, metavar="KIND")
    kinds.add_parser("ingest", help="for ad servers")
    kinds.add_parser("advertiser", help="for one advertiser").add_argument("advertiser")
    kinds.add_parser("agency", help="for several advertisers").add_argument("advertisers", nargs="+")
    kinds.add_parser("reader", help="for dashboards of the whole network")
    kinds.add_parser("analyst", help="for those who fight fraud")
    kinds.add_parser("finance", help="for those who bill")
    kinds.add_parser("pacing", help="for ad servers that stop campaigns at their budgets")
    kinds.add_parser("admin", help="for everything")
    for kind in kinds.choices.values():
        kind.add_argument("--name", default="", help="who or what has it, for the list")
        kind.add_argument("--expires-in", metavar="DURATION", help="such as 12h or 90d (default: never)")
    kinds.add_parser("list", help="show the tokens that were issued")
    revoke = kinds.add_parser("revoke", help="end a token, given whole or by its id, and all that came from it")
    revoke.add_argument("token")
    revoke.add_argument("--keep-issued", action="store_true", help="it wasn't leaked: keep those that came from it")
    for kind in kinds.choices.values():
        options.add_cluster(kind)


def run(args: argparse.Namespace) -> int:
    with Client(options.access(args)) as client:
        if args.kind == "list":
            return _list(client.call("GET", "/v1/tokens"), args.json)
        if args.kind == "revoke":
            fields = args.token.split(".")
            token_id = fields[2] if len(fields) > 2 else args.token
            query = {"keep_issued": "true"} if args.keep_issued else None
            answer = client.call("DELETE", f"/v1/tokens/{segment(token_id)}", query=query)
            text = f"Revoked {token_id}."
        else:
            owner = {name: getattr(args, name) for name in ("advertiser", "advertisers") if name in args}
            answer = client.call(
                "POST", "/v1/tokens", {"kind": args.kind, "name": args.name, "expires_in": args.expires_in, **owner}
            )
            if "cut_short" in answer:
                note(f"It expires at {answer['expires']}, sooner than asked for: no token outlives its issuer.")
            text = answer["token"]
    if args.json:
        print_json(answer)
    else:
        say(text)
        if descendants := answer.get("issued"):
            say(f"These tokens came from it, and {'stay valid' if args.keep_issued else 'have ended too'}:")
            _print(descendants)
    return 0


def _list(answer: Any, as_json: bool) -> int:
    if as_json:
        print_json(answer)
    else:
        _print(answer["tokens"])
    return 0


def _print(tokens: list[dict[str, Any]]) -> None:
    columns = "id", "kind", "advertiser", "name", "issued", "issued_by", "expires", "secret", "state"
    for token in tokens:
        if names := token.get("advertisers"):
            token["advertiser"] = ", ".join(names[:3]) + (f" and {len(names) - 3:,} more" if len(names) > 3 else "")
        if token["cut_short"]:
            token["expires"] += " (with its issuer)"
    print_table(columns, ([token[name] or "" for name in columns] for token in tokens))
