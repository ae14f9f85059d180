"""Which copies of a partition's files are missing, and whether anything is remaking them. No I/O."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from kestrel.cluster.reports import Shortfall
from kestrel.files.catalog import Catalog


class Wanted(Struct, frozen=True, gc=False):
    """The copies of one file that no holder is listed for."""

    copies: int
    takers: tuple[str, ...]
    """The nodes that are to get them."""


def assess(
    catalog: Catalog,
    wanted: Mapping[str, Wanted],
    gone: Collection[str],
    unready: Collection[str],
    recounted: Collection[str] = (),
) -> Shortfall:
    """`unready` nodes take no files at present. Copies for one that is silent wait for it, or for its replacement.

    `recounted` files need no copy to be remade from.
    """
    holders = catalog.holders
    unheard = {name: holder for name, holder in holders.items() if holder.doubted or name in gone}
    heard = [holder for name, holder in holders.items() if name not in unheard]
    absent = {name: holder for name, holder in unheard.items() if holder.silent or name in gone}
    unseen = catalog.held_only_by(absent).union(wanted, *(holder.names.keys() & holder.missing for holder in heard))
    for name, holder in holders.items():
        if name not in absent:
            unseen -= (holder.names.keys() & unseen) - (set() if holder.doubted else holder.missing)
    unseen.difference_update(recounted)
    cut_off = {name: holder.names.keys() & unseen for name, holder in absent.items()}
    lost = unseen.difference(*cut_off.values())

    silent = {name for name, holder in holders.items() if holder.silent and name not in gone}
    remaking = homeless = sourceless = waiting = 0
    for holder in heard:
        missing = holder.names.keys() & holder.missing
        fetchable = len(missing - unseen)
        sourceless += len(missing) - fetchable
        homeless += fetchable if holder.full else 0
        remaking += 0 if holder.full else fetchable
    for name, want in wanted.items():
        if name in unseen:
            sourceless += want.copies
        else:
            taken = min(want.copies, sum(node not in unready for node in want.takers))
            away = min(want.copies - taken, sum(node in unready and node in silent for node in want.takers))
            remaking, waiting, homeless = remaking + taken, waiting + away, homeless + want.copies - taken - away
    return Shortfall(
        remaking=remaking,
        homeless=homeless,
        unconfirmed=waiting + sum(len(holder.names) for name, holder in unheard.items() if name not in gone),
        sourceless=sourceless,
        silent=tuple(sorted(name for name in silent & absent.keys() if holders[name].names or holders[name].owed)),
        cut_off=len(unseen) - len(lost),
        last_holders=tuple(sorted(name for name, files in cut_off.items() if files)),
        lost=len(lost),
        lost_names=tuple(sorted(lost)),
    )
