"""Holds on invoices. A partition that may lack events or prices issues none until an operator confirms its state.

They lie in the metadata store, so that they stay when a log goes back. A restore holds every partition.
"""

from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster import restore
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Unavailable
from kestrel.meta import codec

KEY = "holds"
RELEASE = "Once the senders have caught up, and all orders, rates and credits are back, run `kestrel cluster confirm`"
_REMEMBERED = 4096
_JOURNAL_READ, _EPOCHS_REPEATED, _CUT_REVIEWED = "journal-read/", "epochs-repeated/", "cut-reviewed/"
"""For each partition, the `lost_until` of the last loss after which it has done that."""


class Hold(Struct, frozen=True):
    partition: int
    key: str
    """Names the loss."""
    cause: str


class _Holds(Struct, frozen=True):
    held: tuple[Hold, ...] = ()
    released: tuple[tuple[int, str], ...] = ()
    """The partitions and keys of the latest ones. Senders may go on reporting a loss after its release."""
    format: Literal[1] = 1


def known(view: ClusterView) -> tuple[Hold, ...]:
    """Those that this node has heard of."""
    return _decode(view.documents.get(KEY)).held


async def read(view: ClusterView) -> tuple[Hold, ...]:
    """Linearizable."""
    value, _ = await view.read(KEY)
    return _decode(value).held


async def place(view: ClusterView, partition: int, key: str, cause: str) -> None:
    """Changes nothing if that loss is held already, or has been released. Nodes below level 7 would ignore it."""

    def is_new(holds: _Holds) -> bool:
        return (partition, key) not in (*holds.released, *((each.partition, each.key) for each in holds.held))

    while is_new(_decode(view.documents.get(KEY))):
        value, revision = await view.read(KEY)
        if not is_new(holds := _decode(value)):
            return
        holds = replace(holds, held=(*holds.held, Hold(partition, key, cause)))
        if await view.write(KEY, msgspec.json.encode(holds), revision):
            return


async def release(view: ClusterView) -> tuple[Hold, ...]:
    """Ends them all, and returns them."""
    while True:
        value, revision = await view.read(KEY)
        holds = _decode(value)
        released = (*holds.released, *((each.partition, each.key) for each in holds.held))[-_REMEMBERED:]
        if not holds.held or await view.write(KEY, msgspec.json.encode(_Holds((), released)), revision):
            return holds.held


async def require_none(view: ClusterView, partition: int, lost_until: int) -> None:
    """Raises unless the partition may issue invoices. `lost_until` is 0 if it has no journal.

    Reading the journal may place a hold, so the holds are looked at only once that is done.
    """
    if restore.is_unconfirmed(view):
        raise Conflict(f"no invoice is issued, since {restore.UNCONFIRMED}. {RELEASE}")
    await require_journal_read(view, partition, lost_until)
    for hold in await read(view):
        if hold.partition == partition:
            raise Conflict(f"the invoices of partition {partition} are held: {hold.cause}. {RELEASE}")


async def may_expire(view: ClusterView, partition: int, lost_until: int, has_journal: bool) -> bool:
    """Not while lost settings, rates or invoices may still come back: they decide which counts must be kept."""
    if restore.is_unconfirmed(view) or (has_journal and not await has_read_journal(view, partition, lost_until)):
        return False
    return not (lost_until and any(each.partition == partition for each in known(view)))


async def has_read_journal(view: ClusterView, partition: int, lost_until: int) -> bool:
    """Whether the partition has taken back from its bucket what its last accepted loss took from its books."""
    return await _is_done(view, f"{_JOURNAL_READ}{partition}", lost_until)


async def note_journal_read(view: ClusterView, partition: int, lost_until: int) -> None:
    """So that later leaders need no bucket to change the books."""
    await _note_done(view, f"{_JOURNAL_READ}{partition}", lost_until)


async def has_reviewed_cut(view: ClusterView, partition: int, lost_until: int) -> bool:
    """Whether the partition has held any cut of retention that its last accepted loss makes it repeat."""
    return await _is_done(view, f"{_CUT_REVIEWED}{partition}", lost_until)


async def note_cut_reviewed(view: ClusterView, partition: int, lost_until: int) -> None:
    await _note_done(view, f"{_CUT_REVIEWED}{partition}", lost_until)


def is_repeating_epochs(view: ClusterView, partition: int, lost_until: int) -> bool:
    """Whether the partition may still lack epochs that it had before its last accepted loss, as this node has heard."""
    return bool(lost_until) and view.documents.get(f"{_EPOCHS_REPEATED}{partition}") != b"%d" % lost_until


async def note_epochs_repeated(view: ClusterView, partition: int, lost_until: int) -> None:
    await _note_done(view, f"{_EPOCHS_REPEATED}{partition}", lost_until)


async def require_epochs_repeated(view: ClusterView, partition: int, lost_until: int) -> None:
    """An invoice would otherwise bill what they block."""
    if not await _is_done(view, f"{_EPOCHS_REPEATED}{partition}", lost_until):
        raise Unavailable(
            f"partition {partition} has yet to repeat the epochs that it lost; try again, "
            "and if `kestrel replay list` shows an activated one as paused, resume it"
        )


async def _is_done(view: ClusterView, key: str, lost_until: int) -> bool:
    done = b"%d" % lost_until
    return not lost_until or view.documents.get(key) == done or (await view.read(key))[0] == done


async def _note_done(view: ClusterView, key: str, lost_until: int) -> None:
    _, revision = await view.read(key)
    await view.write(key, b"%d" % lost_until, revision)


async def require_journal_read(view: ClusterView, partition: int, lost_until: int) -> None:
    """Books that were changed before then could no longer take their lost entries back."""
    if not await has_read_journal(view, partition, lost_until):
        raise Unavailable(
            f"partition {partition} has yet to take its lost rates and invoices back from the bucket; "
            "try again, and see `kestrel status` if this lasts"
        )


def _decode(value: bytes | None) -> _Holds:
    return codec.parse(value, _Holds, "the record of held invoices") if value else _Holds()
