"""Declare sums and views: add up each event's own price, or count events by other fields than their campaign.

  kestrel measure                      the sums and views in force
  kestrel measure --sum TYPE=FIELD     add up a field, as in impression=price; TYPE= ends that
  kestrel measure --view NAME=FIELDS   count by fields, as in geo=country,device; NAME= ends that

Other sums and views stay as they are. A change applies to open and new windows; --from also recounts history, so give
it before or after importing older events. Without --yes it shows a preview, and asks. With --yes the cluster
finishes the change even if this command is interrupted. Each change is an epoch: `kestrel replay rollback` undoes it.

example:
  kestrel measure --sum impression=price --view geo=country,device --from 30d --dir data
"""

import argparse

from kestrel.cli import epochs, options
from kestrel.cli.output import print_json, print_table, say
from kestrel.client import Client
from kestrel.errors import Invalid


def add_arguments(parser: argparse.ArgumentParser) -> None:
    epochs.add_arguments(parser)


def run(args: argparse.Namespace) -> int:
    changes = args.sum or args.view
    if not changes and (args.start or args.note or args.notice or args.new_field):
        raise Invalid("name what to change, as in --sum impression=price or --view geo=country,device")
    with Client(options.access(args)) as client:
        if not changes:
            _print_in_force(next(each for each in reversed(epochs.all_epochs(client)) if each["activated"]), args.json)
            return 0
        epoch = epochs.get_epoch(client, epochs.create(client, args, {"activate": args.yes}))
        if not args.no_wait:
            epoch = epochs.follow_to_end(client, epoch, args)
    return epochs.finish(epoch, args, is_new=True)


def _print_in_force(epoch: epochs.Epoch, as_json: bool) -> None:
    places = epoch.get("sum_places", {})
    rows = [("sum", kind, field, places.get(kind, 6)) for kind, field in epoch["sums"].items()]
    rows += [("view", name, ",".join(fields), "") for name, fields in epoch["views"].items()]
    if as_json:
        print_json({"epoch": epoch["epoch"], "sums": epoch["sums"], "sum_places": places, "views": epoch["views"]})
    elif rows:
        print_table(("kind", "name", "fields", ">places"), rows)
    else:
        say("There are no sums or views. `kestrel measure --help` shows how to declare one.")
