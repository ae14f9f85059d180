"""Whether a new backup may take the place of the one in its folder: it must not know less. Pure."""

from collections.abc import Container, Iterable

from kestrel.backup.wire import Shared, mark_of
from kestrel.counting.epoch import Epoch
from kestrel.epochs.orders import Order
from kestrel.timeline.absences import inside, outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute, format_time

_DAY = 24 * 60
CLOCKS_DIFFER_MS = 3_600_000
"""More than sound clocks do. A restore waits until its clocks reach the backup's log time."""


def shortfall(old: Timeline, new: Timeline, now_ms: int, lacking: Container[str] = ()) -> str:
    """How one partition's new timeline is worse than the old, whose backup is `lacking` files. Empty if it isn't."""
    lost = any(after < old.position and (after, before) not in old.lost for after, before in new.lost)
    if lost or new.position < old.position:
        return "has lost records that the backup holds"
    if name := _given_up(old, new, lacking):
        return f"has given up {name}, whose contents the backup holds"
    if day := _thinner_day(old, new, lacking):
        return f"has lost records of {day} that the backup holds"
    if any(name not in new.books or new.books[name].version < books.version for name, books in old.books.items()):
        return "has lost rates or invoices that the backup holds"
    if new.time > now_ms + CLOCKS_DIFFER_MS:
        return f"has reached the time {format_time(new.time)}, which this machine's clock has not"
    return ""


def descends(old: FileRef, new: Timeline) -> bool:
    """Whether the new timeline's log is the one that the old came from, at a later point.

    A cluster that went back as a whole knows of no loss, and soon passes the old position and number of records again.
    """
    return mark_of(old.checksum) in new.exports


def diverges(old: Timeline, new: Timeline) -> bool:
    """For backups without marks: whether the new log published, before the old position, a file that the old didn't."""
    return any(file.version <= old.position and name not in old.files for name, file in new.files.items())


def _given_up(old: Timeline, new: Timeline, lacking: Container[str]) -> str:
    """The old timeline's `absent` doesn't say what its backup lacks: that may have kept a copy from an earlier run."""
    for name, absence in new.absent.items():
        is_news = absence.accepted and not (name in old.absent and old.absent[name].accepted)
        merged_from_old = absence.file.kind == "archive" and absence.file.first <= old.archived
        if is_news and name not in lacking and (name in old.files or merged_from_old):
            return name
    # A block's absence ends as soon as its minutes are marked incomplete. Those may have no raw records left.
    # Below the floor of the counts only invoices still need the block, and only that mark is left.
    marked = (new.erased, old.erased), (inside(new.incomplete, 0, new.counts_floor), [*old.incomplete, *old.erased])
    for start, end in (part for now, then in marked for each in now for part in outside(then, *each)):
        for block in old.select("block", start, end):
            if block.name not in new.files and block.name not in lacking:
                return block.name
    return ""


def _thinner_day(old: Timeline, new: Timeline, lacking: Container[str]) -> str:
    files = [file for file in old.select("archive") if file.start >= new.floor and file.name not in lacking]
    for start, end in sorted({(file.start // _DAY * _DAY, -(-file.end // _DAY) * _DAY) for file in files}):
        held = sum(file.rows for file in files if start <= file.start and file.end <= end)
        if sum(file.rows for file in new.select("archive", start, end)) < held:
            return format_minute(start)[:10]
    return ""


def shared_shortfall(old: Shared, new: Shared) -> str:
    """Epochs and revocations are never taken back, so any that are missing were lost with the metadata store."""
    epochs = {order.epoch.number: order for order in new.orders}
    for order in old.orders:
        now = epochs.get(order.epoch.number)
        if now is None or not (now.problem or now.expired or _continues(order, now)):
            return f"has lost epoch {order.epoch.number}, which the backup holds"
    lost = {*old.revoked, *old.retired} - {*new.revoked, *new.retired}
    return "has lost revocations that the backup holds" if lost else ""


def _continues(old: Order, new: Order) -> bool:
    return new.activated >= old.activated and (new.rules_dropped or new.epoch.rules == old.epoch.rules)


def missing_orders(shared: Shared, timelines: Iterable[Timeline]) -> list[Order]:
    """Stand-ins for the orders that a backup by 0.1.0 lacks if the store was empty, so no number is used twice."""
    found: dict[int, Order] = {}
    for timeline in timelines:
        for number in range(len(found) + 2, timeline.last_epoch + 1):
            found[number] = Order(Epoch(number), cancelled=True)
        for start, epoch in timeline.schedule:
            if epoch.number in found and found[epoch.number].cancelled:
                found[epoch.number] = Order(epoch, start, activated=True)
        if replay := timeline.replay:
            activated = replay.governs is not None or found[replay.epoch.number].activated
            found[replay.epoch.number] = Order(replay.epoch, replay.start, activated)
    known = {order.epoch.number for order in shared.orders}
    return [order for number, order in found.items() if number not in known]
