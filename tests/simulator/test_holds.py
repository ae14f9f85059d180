"""Bug 1840: a hold or a loss that comes while the books are being changed must stop that very change."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from kestrel.billing import drafting, leader
from kestrel.billing.credits import NewCredit
from kestrel.billing.leader import Issue, PostCredit
from kestrel.cluster import holds
from kestrel.errors import Conflict, Unavailable
from kestrel.partition.home import Home
from kestrel.settings import MINUTE_MS
from tests.simulator.billing import Biller, set_rates
from tests.simulator.clients import Sender
from tests.simulator.process import Background, Process, View
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon

DRAFTS = drafting.book_invoice, drafting.book_credit, drafting.book_rates
LOST_UNTIL = 1


class Office:
    """An advertiser with rates and an exact minute, and ways to interrupt a request for it."""

    def __init__(self, world, patch):
        self.world, self.patch, self.biller = world, patch, Biller(world)
        self.number, self.calls = self.biller.number, Counter()

    async def open(self):
        number, advertiser, minute = self.number, self.biller.advertiser, self.world.start_ms // MINUTE_MS
        await asyncio.sleep(5)
        await self.biller.ask(set_rates(number, advertiser, cpm="2"))
        await Sender(self.world).run(self.world.loop.time() + 2)
        await soon(lambda: leading(self.world, number).timeline.exact_until > minute, 240)
        self.home = leading(self.world, number)
        self.requests = {
            "invoice": Issue(number, advertiser, (minute, minute + 1)),
            "credit": PostCredit(number, advertiser, NewCredit("ticket", "1.00"), None, False),
            "rates": set_rates(number, advertiser, cpm="3"),
        }
        self.patch.setattr(Process, "config", SimpleNamespace(archive="s3://journal"))
        self.patch.setattr(drafting, "LOGGED_BYTES", 0)

    def after(self, moment, interrupt):
        owner, name, applies = {
            "its draft": (leader, "read_files", lambda *arguments: arguments[4] in DRAFTS),
            "its copying": (
                Background,
                "spread_or_delete",
                lambda _, refs, *__: any(each.kind == "books" for each in refs),
            ),
            "its last look": (View, "read", lambda _, key: key == holds.KEY and self.calls["its copying"]),
        }[moment]
        original = getattr(owner, name)

        async def interrupted(*arguments):
            result = await original(*arguments)
            if applies(*arguments):
                self.calls[moment] += 1
                if self.calls[moment] == 1:
                    await interrupt()
            return result

        self.patch.setattr(owner, name, interrupted)

    async def hold(self):
        await holds.place(self.home.node.view, self.number, "a mark", "a sender's events are lost")

    async def lose(self):
        self.patch.setattr(Home, "lost_until", property(lambda home: LOST_UNTIL * (home.number == self.number)))
        self.books_at_the_loss = self.books()

    def books(self):
        return {name: books.version for name, books in self.home.timeline.books.items()}

    async def ask(self, what):
        return await self.biller.ask(self.requests[what], timeout=30)


def in_an_office(story, patch):
    async def opened(world):
        await (office := Office(world, patch)).open()
        await story(office)
        patch.undo()

    simulate(0, opened)


@pytest.mark.parametrize("moment", ["its draft", "its copying"])
def test_a_hold_stops_the_invoice_that_is_under_way(moment, monkeypatch):
    async def story(office):
        office.after(moment, office.hold)
        before = office.books()[office.biller.advertiser]
        with pytest.raises(Conflict, match="are held"):
            await office.ask("invoice")
        assert office.books()[office.biller.advertiser] == before
        await office.ask("credit")
        await holds.release(office.home.node.view)
        assert [each["id"] for each in (await office.ask("invoice"))["credits"]] == ["ticket"]

    in_an_office(story, monkeypatch)


@pytest.mark.parametrize(
    ("what", "moment"),
    [
        ("invoice", "its draft"),
        ("invoice", "its copying"),
        ("invoice", "its last look"),
        ("credit", "its copying"),
        ("rates", "its copying"),
    ],
)
def test_a_loss_stops_what_is_under_way_until_the_journal_is_read(what, moment, monkeypatch):
    async def story(office):
        if moment == "its last look":
            office.after("its copying", lambda: asyncio.sleep(0))
        office.after(moment, office.lose)
        with pytest.raises(Unavailable, match="has yet to take"):
            await office.ask(what)
        assert office.books() == office.books_at_the_loss
        await holds.note_journal_read(office.home.node.view, office.number, LOST_UNTIL)
        await holds.note_epochs_repeated(office.home.node.view, office.number, LOST_UNTIL)
        await office.ask(what)
        assert office.books() != office.books_at_the_loss

    in_an_office(story, monkeypatch)
