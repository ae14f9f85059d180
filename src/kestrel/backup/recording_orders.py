"""The first partition's duty to record epochs, their lists, settings and revocations in the journal."""

from __future__ import annotations

import logging
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

from kestrel.backup import journal
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE, Journal
from kestrel.backup.merging import lists_named
from kestrel.backup.recorder import Recorder
from kestrel.backup.work import for_each
from kestrel.cluster import changes, revocations
from kestrel.cluster.records import REVOKED, SHARED
from kestrel.counting.epoch import StoredList
from kestrel.epochs import orders
from kestrel.errors import Damaged
from kestrel.files.slices import in_slices
from kestrel.files.transfer import Urgency
from kestrel.http.tokens import is_mark_of_restore
from kestrel.meta import codec
from kestrel.meta.store import Item
from kestrel.words import plural

if TYPE_CHECKING:
    from kestrel.partition.home import Home

log = logging.getLogger(__name__)

EXPIRED_KEPT_S = 7 * 86_400
"""For so long an order outlives its expiry, since a cut may have been a mistake that a restore is to undo."""
_RECORDED = (REVOKED, SHARED + changes.KEY, SHARED + orders.PREFIX)


class OrderRecorder(Recorder):
    SUBJECT = "orders"

    def __init__(self) -> None:
        super().__init__()
        self._seen: dict[str, Item] = {}
        self._retired: tuple[str, ...] = ()
        self._documents: dict[str, dict[str, float]] = {}
        """By key and name, when each document in the journal was written, in epoch seconds."""
        self._lists: set[str] = set()
        self._named: dict[str, set[StoredList]] = {}
        """By the name of an order's document, the lists that it names."""

    def _folder(self, partition: Home) -> str:
        return journal.DOCUMENTS

    async def _compare(self, node: Host, partition: Home, own: Journal) -> None:
        listed, lists = await own.documents(), await own.lists()
        await partition.confirm_leadership()  # A deposed leader would take its successor's documents for outdated.
        self._seen, self._retired, self._documents, self._lists = {}, (), {}, lists
        async for names in in_slices([*listed]):
            for name in names:
                self._documents.setdefault(journal.key_in(name), {})[name] = listed[name].written
        await self._take_back_revocations(node, own)

    async def _take_back_revocations(self, node: Host, own: Journal) -> None:
        """The metadata store never drops one, so it lacks one only if it has gone back, as to a snapshot."""
        ids: set[str] = set()

        async def read(name: str) -> None:
            try:
                content = await own.read_document(name)
            except Damaged as error:  # It would never pass, and no later order would be recorded.
                log.error("a revocation that the metadata store lacks can't be taken back: %s", error)
            else:
                ids.update(revocations.ids_in(Item(SHARED + journal.key_in(name), codec.wrap(content), 0)))

        lacking = (key for key in self._documents if (SHARED + key).startswith(REVOKED))
        names = [name for key in lacking if SHARED + key not in node.view.items for name in self._documents[key]]
        await for_each(names, read, REQUESTS_AT_ONCE)
        await node.view.revoke(*sorted(each for each in ids - node.view.revoked if not is_mark_of_restore(each)))

    def _lacking(self, node: Host, partition: Home) -> str:
        new = self._new(node).items()
        count = sum(journal.document_name(key, value) not in self._documents.get(key, ()) for key, value in new)
        return plural(count, "order or revocation", "orders or revocations") if count else ""

    def _new(self, node: Host) -> dict[str, bytes]:
        new = {
            key.removeprefix(SHARED): item.value
            for key, item in node.view.items.items()
            if item is not self._seen.get(key) and item.value and key.startswith(_RECORDED)
        }
        if (retired := node.view.cluster.retired) != self._retired:
            new[journal.RETIRED] = codec.wrap(" ".join(retired).encode())
        return new

    async def _record(self, node: Host, partition: Home, own: Journal) -> bool:
        view = node.view
        if view.items == self._seen and view.cluster.retired == self._retired:
            return False
        items, retired, new = dict(view.items), view.cluster.retired, self._new(node)
        async for keys in in_slices([*new], orders.AT_ONCE):
            await for_each(keys, lambda key: self._write(partition, own, key, new[key]), REQUESTS_AT_ONCE)
        # After the documents, so that a list which can't be read keeps no revocation out of the journal.
        if has_epochs := any(key.startswith(orders.PREFIX) for key in new):
            await self._record_lists(node, partition, own)
        self._seen, self._retired = items, retired
        if has_epochs and node.config.moved_from:
            await self._expire_former(node, partition)
        return False

    async def _write(self, partition: Home, own: Journal, key: str, value: bytes) -> None:
        name, present = journal.document_name(key, value), self._documents.setdefault(key, {})
        now_s = partition.timeline.time / 1000
        if name not in present:
            await own.bucket.set(name, value)
            present[name] = now_s
        others = [each for each in present if each != name]
        if key.startswith(orders.PREFIX):
            order = orders.decode(codec.unwrap(value, key))
            self._named[name] = lists_named(order)
            if order.expired and now_s < present[name] + EXPIRED_KEPT_S:
                for each in others:
                    if each not in self._named:
                        self._named[each] = await _lists_in(own, each)
                return
        await own.bucket.delete(others)
        for each in others:
            del present[each]
            self._named.pop(each, None)

    async def _record_lists(self, node: Host, partition: Home, own: Journal) -> None:
        named = {journal.list_object(each).name: each for lists in self._named.values() for each in lists}
        for name in sorted(named.keys() - self._lists):
            await self._write_list(node, partition, own, named[name])
        # Lists hold addresses, so they go with the last document that names them.
        await own.bucket.delete(unnamed := sorted(self._lists - named.keys()))
        self._lists.difference_update(unnamed)

    async def _expire_former(self, node: Host, partition: Home) -> None:
        """The journal under --moved-from keeps no order or list for longer than the present one."""
        if (ownership := node.files.replicators[partition.number].ownerships[1]).is_refused:
            return
        await ownership.review()
        former = Journal(node.config.moved_from, node.view.cluster.id)
        needed = {each for lists in self._named.values() for each in lists}
        week_ago_s = partition.timeline.time / 1000 - EXPIRED_KEPT_S
        async for names in in_slices([*await former.documents()], orders.AT_ONCE):
            emptied = {name: at for name in names if (at := self._emptied_at(node, journal.key_in(name))) is not None}
            await former.bucket.delete([name for name, at in emptied.items() if at <= week_ago_s])
            for name in (name for name, at in emptied.items() if at > week_ago_s):
                needed |= await _lists_in(former, name)
        await former.bucket.delete(sorted(await former.lists() - {journal.list_object(each).name for each in needed}))

    def _emptied_at(self, node: Host, key: str) -> float | None:
        """When the present journal got the stub of an expired order, if it has nothing else of that order."""
        if not key.startswith(orders.PREFIX) or len(present := self._documents.get(key, {})) != 1:
            return None
        order = orders.known(node.view, int(key.removeprefix(orders.PREFIX)))
        return max(present.values()) if order is not None and order.expired else None

    async def _write_list(self, node: Host, partition: Home, own: Journal, stored: StoredList) -> None:
        if not partition.timeline.holds([stored.name]):
            return

        async def chunks() -> AsyncIterator[bytes]:
            offset = 0
            while offset < file.size:
                yield (chunk := bytes(await node.files.transfers.read(file, offset, Urgency.REPAIR)))
                offset += len(chunk)

        file, target = partition.timeline.files[stored.name], journal.list_object(stored)
        await own.bucket.put(target, chunks())
        self._lists.add(target.name)


async def _lists_in(where: Journal, name: str) -> set[StoredList]:
    try:
        return lists_named(orders.decode(await where.read_document(name)))
    except Damaged:  # No restore can use it.
        return set()
