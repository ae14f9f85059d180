"""One seed: random orders and traffic, a backup at a random time, a disaster, and an operator who follows the manual.

Afterwards every period is billed what a plain count gives, once. One whose counts are lost stays as it was billed.
"""

import asyncio
import re
from collections import Counter
from decimal import Decimal

from kestrel.billing.credits import NewCredit
from kestrel.billing.leader import PostCredit
from kestrel.errors import Conflict, Expired
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.times import parse_minute
from tests.backup.model import acts
from tests.backup.model.acts import NOW_MS, TODAY, Click, days_ago
from tests.backup.model.rig import DAY_MS, RETENTION_MS, until

PERIODS = [(days_ago(days), days_ago(days - 10)) for days in (80, 60, 40, 20)]
LAST = days_ago(3), days_ago(2)
"""It is invoiced at the very end, and so carries all adjustments."""
ADVERTISERS, PUBLISHERS = ("acme", "bolt"), ("p1", "p2", "p3")
RETENTIONS_MS = [days * DAY_MS for days in (200, 90, 75, 55, 35, 9)]
"""Most put the floor in the middle of a period."""


def period_of(part):
    return parse_minute(part["from"]), parse_minute(part["to"])


class Story:
    def __init__(self, site):
        self.site, self.draw = site, site.draw
        self.events, self.prices, self.blocks, self.revoked, self.credits = [], [], [], [], []
        self.invoices = {}
        """By id, all that were sent to advertisers and not withdrawn."""
        self.registered = set()
        """The ids of those that were issued since etcd was last lost."""
        self.counted = {}
        """By invoice, how many events there were in each period that it charged."""
        self.retention_ms, self.budget = RETENTION_MS, self.draw.choice([None, None, 30, 100])
        self.seen = Counter()

    async def run(self):
        draw = self.draw
        self.cluster = await self.site.start("old", NOW_MS, archive=draw.random() < 0.7)
        for advertiser in ADVERTISERS:
            await acts.set_rates(self.cluster, 1, advertiser=advertiser, **self._budgets(advertiser))
        await self.send()
        for name in ("second", "third")[: draw.choice([1, 1, 2])]:
            await self.act(draw.randrange(5))
            saved = await acts.back_up(self.cluster), self._state()
            if draw.random() < 0.2:
                await self.cut_power()
            await self.act(draw.randrange(2, 9))
            if not await self.survive(name, *saved):
                break
        await self.check()
        return self.seen

    def _budgets(self, advertiser):
        return {"budgets": {"total": str(self.budget)}} if self.budget and advertiser == "bolt" else {}

    def _state(self):
        return {name: getattr(self, name).copy() for name in ("events", "prices", "blocks", "credits", "invoices")}

    async def act(self, times):
        actions = self.send, self.set_price, self.block, self.invoice, self.set_retention, self.revoke, self.credit
        for action in self.draw.choices(actions, (4, 2, 2, 5, 2, 1, 1), k=times):
            await action()

    def _some_minute(self):
        """One that has not expired, and will not while the story lasts."""
        floor = max(self.cluster.timeline.floor, TODAY - self.retention_ms // MINUTE_MS + DAY_MINUTES)
        minutes = [start + days * DAY_MINUTES for start, _ in PERIODS for days in (0, 8)]
        return self.draw.choice([each for each in minutes if each >= floor] or [LAST[0]])

    async def send(self):
        draw, first = self.draw, self.seen["events"]
        self.seen["events"] += (count := draw.randint(5, 40))
        new = [
            (f"e{first + n}", draw.choice(ADVERTISERS), self._some_minute(), draw.choice(PUBLISHERS))
            for n in range(count)
        ]
        taken = await acts.send(self.cluster, [Click(*each) for each in new])
        assert len(taken) == count
        self.events += taken

    async def set_price(self):
        self.prices.append((self.draw.choice(ADVERTISERS), self._some_minute(), self.draw.randint(1, 9)))
        await self._set_price(*self.prices[-1])

    async def _set_price(self, advertiser, start, cpc):
        start = max(start, self._expired_until()) if self.seen["lost disks"] else start
        await acts.set_rates(self.cluster, cpc, start, advertiser, **self._budgets(advertiser))

    async def block(self):
        self.blocks.append((self._some_minute(), self.draw.sample(PUBLISHERS, self.draw.randint(0, 2))))
        await acts.block(self.cluster, self.blocks[-1][1], self.blocks[-1][0])

    async def set_retention(self, milliseconds=None):
        self.retention_ms = milliseconds or self.draw.choice(RETENTIONS_MS)
        await acts.set_retention(self.cluster, self.retention_ms)
        await asyncio.sleep(self.draw.choice([0, 3]))  # The books may take the expired counts.

    async def revoke(self):
        self.revoked.append(f"{self.draw.getrandbits(64):016x}")
        await acts.revoke(self.cluster, self.revoked[-1])

    async def credit(self):
        self.seen["credits"] += 1
        self.credits.append(f"credit{self.seen['credits']}")
        await self._credit(self.credits[-1])

    async def _credit(self, name):
        await self.cluster.ask(PostCredit(0, "acme", NewCredit(name, "2"), None, False))

    async def cut_power(self):
        self.cluster.crash_all()
        self.cluster.start_all()
        await self.cluster.await_leader()

    async def invoice(self, advertiser=None, period=None):
        advertiser, period = advertiser or self.draw.choice(ADVERTISERS), period or self.draw.choice(PERIODS)
        try:
            issued = await acts.invoice(self.cluster, period, advertiser)
        except Expired as error:  # The operator bills the rest, as the error advises.
            first = parse_minute(re.search(r"counts before (\S+)", str(error))[1])
            assert self.seen["lost disks"] and first <= self._expired_until(), "a period can't be invoiced"
            return await self.invoice(advertiser, (first, period[1])) if first < period[1] else None
        if issued["id"] not in self.invoices:
            self.invoices[issued["id"]] = issued
            self.registered.add(issued["id"])
            charged = {period, *map(period_of, issued["adjustments"])}
            self.counted[issued["id"]] = {each: len(self._events_in(advertiser, each)) for each in charged}
            for each in issued["adjustments"]:
                await self._check_evidence(issued, each)

    async def _check_evidence(self, issued, adjustment):
        try:
            billed = await acts.billed_in_evidence(self.cluster, issued["id"], adjustment["invoice"])
        except Expired:
            return
        assert billed == adjustment["clicks"], "the evidence differs from its invoice"

    async def survive(self, name, backup, saved):
        """Returns whether the cluster keeps a journal afterwards, as far as it did."""
        draw, old, objects = self.draw, self.cluster, self.site.objects
        if old.config.archive:
            await self._upset_bucket()
        has_journal, reached = bool(old.config.archive), old.timeline.position
        if is_restore := draw.random() < 0.7:
            if not (has_etcd := draw.random() < 0.6):
                self.site.etcd.clear()
                self.registered.clear()
            has_journal &= draw.random() < 0.85
            self.cluster = await acts.start_successor(self.site, old, backup, name, archive=has_journal)
            notes = await acts.restore(self.cluster, backup)
            self.seen[f"restores with{'out' * (not has_etcd)} etcd, with{'out' * (not has_journal)} a journal"] += 1
            assert ("No later epochs" in notes) <= (not has_etcd), notes
            assert ("No later rates" in notes) == (not has_journal), notes
            if has_etcd or has_journal:
                assert self.cluster.timeline.settings.retention_ms == self.retention_ms, "it opened with old settings"
                assert self.cluster.timeline.position > reached, "a position is used twice"
            else:
                await self._repeat_orders(saved)
            if draw.random() < 0.6:  # The operator calls off any cut.
                await self.set_retention(200 * DAY_MS)
        else:
            saved = {key: type(value)() for key, value in saved.items()}
            objects.shows_page = draw.random() < 0.3
            await acts.lose_disks(old)
            self.seen["lost disks"] += 1
            await asyncio.sleep(2)
            objects.shows_page = False
        assert {*self.revoked} <= self.cluster.node.view.revoked, "a revoked token works again"
        await self._resend(saved["events"])
        if not has_journal:
            await self._repeat_rates(saved, is_restore)
        await acts.confirm(self.cluster)
        await asyncio.sleep(2)
        await self._issue_lost_invoices(saved["invoices"] if not has_journal else self.invoices)
        return is_restore

    async def _upset_bucket(self):
        objects = self.site.objects
        await until(lambda: acts.is_journal_current(self.cluster))
        await asyncio.sleep(0.5)
        if (chance := self.draw.random()) < 0.15:
            objects.contents.clear()
            await asyncio.sleep(13)
        elif chance < 0.3:
            objects.add_folders()

    async def _repeat_orders(self, saved):
        await self.set_retention(self.retention_ms)
        for start, publishers in self.blocks[len(saved["blocks"]) :]:
            await acts.block(self.cluster, publishers, start)
        for token in self.revoked:
            await acts.revoke(self.cluster, token)

    async def _resend(self, kept):
        """Most senders have all their events. Only those that have expired may be rejected."""
        forgotten = self.draw.choice([None, None, None, *PUBLISHERS[:1]])
        self.events = [each for each in self.events if each.publisher != forgotten or each in kept]
        taken = {*await acts.send(self.cluster, self.events), *kept}
        oldest = TODAY - self.retention_ms // MINUTE_MS + DAY_MINUTES
        rejected = [each for each in self.events if each not in taken and each.minute >= oldest]
        assert all(each.minute < self._expired_until() for each in rejected), "events within retention were rejected"
        self.events = [each for each in self.events if each in taken]

    async def _repeat_rates(self, saved, is_restore):
        for advertiser in () if is_restore else ADVERTISERS:
            await acts.set_rates(self.cluster, 1, advertiser=advertiser, **self._budgets(advertiser))
        for price in sorted(self.prices[len(saved["prices"]) :], key=lambda each: each[1]):  # Expired dates coincide.
            await self._set_price(*price)
        for name in self.credits:
            await self._credit(name)

    async def _issue_lost_invoices(self, kept):
        """Without etcd, the operator finds them in the company's accounts, and withdraws them."""
        held = {name for advertiser in ADVERTISERS for name in await acts.invoice_ids(self.cluster, advertiser)}
        assert held == kept.keys(), "invoices are missing"
        for name, lost in [(name, each) for name, each in self.invoices.items() if name not in held]:
            if name in self.registered:
                try:
                    again = await acts.invoice(self.cluster, period_of(lost), lost["advertiser"])
                except (Conflict, Expired) as error:
                    assert isinstance(error, Expired) or f"lost invoice {name}" in str(error), error
                    await acts.confirm(self.cluster, name)
                    self.seen["withdrawn"] += 1
                else:
                    assert again["id"] == name, "a period is billed twice"
                    self.seen["issued again"] += 1
                    continue
            del self.invoices[name]

    def _events_in(self, advertiser, period):
        return [each for each in self.events if each.advertiser == advertiser and period[0] <= each.minute < period[1]]

    def _cost(self, advertiser, period):
        total = 0
        for event in self._events_in(advertiser, period):
            blocked = next((names for start, names in reversed(self.blocks) if start <= event.minute), ())
            prices = {start: cpc for name, start, cpc in [(advertiser, 0, 1), *self.prices] if name == advertiser}
            total += 0 if event.publisher in blocked else prices[max(each for each in prices if each <= event.minute)]
        return total

    def _billed(self, advertiser):
        """By period, what its lines and their adjustments come to."""
        billed = Counter()
        for each in (each for each in self.invoices.values() if each["advertiser"] == advertiser):
            billed[period_of(each)] += sum(Decimal(line["amount"]) for line in each["lines"])
            for line in each["adjustments"]:
                billed[period_of(line)] += Decimal(line["amount"])
        return billed

    async def check(self):
        for advertiser in ADVERTISERS:
            before, counted, is_whole = self._billed(advertiser), {}, True
            for name in (name for name, each in self.invoices.items() if each["advertiser"] == advertiser):
                counted |= self.counted[name]
            for period in *PERIODS, LAST:
                await self.invoice(advertiser, period)
            own = [each for each in self.invoices.values() if each["advertiser"] == advertiser]
            assert len({*map(period_of, own)}) == len(own), "a period is billed twice"
            billed = self._billed(advertiser)
            for period, amount in billed.items():
                due, is_expiring = {self._cost(advertiser, period)}, period[0] < self._expired_until()
                if period in before and len(self._events_in(advertiser, period)) < counted[period]:
                    due, is_whole = {before[period]}, False
                    self.seen["periods that stay as billed"] += 1
                elif period in before and is_expiring and self.seen["lost disks"]:
                    due.add(before[period])  # Nothing says that its expired minutes had no events.
                assert amount in due, f"{advertiser} is billed {amount} for {period}, and owes {due}"
            total, lines = sum(Decimal(each["total"]) for each in own), sum(billed.values())
            if advertiser == "acme":
                assert total == lines - 2 * len(self.credits), "a credit is missing, or given twice"
            else:
                most = min(lines, self.budget or END_OF_TIME)
                # A period that stays as it was billed keeps its overdelivery, although what used the budget is lost.
                assert total == most or (total < most and not is_whole), f"{total} is billed for lines of {lines}"

    def _expired_until(self):
        """A partition that begins again doesn't take back what the cluster had deleted before."""
        timeline = self.cluster.timeline
        deleted = timeline.change.floor if timeline.change and self.seen["lost disks"] else 0
        return max(timeline.floor, deleted, (self.cluster.true_ms() - self.retention_ms) // MINUTE_MS)


async def story(site):
    return await Story(site).run()
