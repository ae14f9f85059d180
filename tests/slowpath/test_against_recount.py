"""Random histories. Whatever happens to a partition, its files must say what a naive recount of its log says."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.archive.refold import restore_fold
from kestrel.archive.scan import Selection
from kestrel.counting.fold import Fold
from kestrel.epochs.restating import compare_totals, only_changed
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.slowpath.raw import recount
from kestrel.slowpath.step import forget_partition, run_step
from kestrel.timeline.records import Cancel, Expire
from tests.previews import preview
from tests.slowpath.traffic import ADVERTISERS, RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, NEXT_DEFINITION, SETTINGS, World, as_table, roll_up


class Story:
    def __init__(self, root: Path, seed: int) -> None:
        self.traffic = Traffic(seed)
        self.random = rng = self.traffic.random
        self.retention = rng.choice([20, 200, 3 * DAY_MINUTES])
        settings = replace(
            SETTINGS,
            lateness_ms=rng.choice([5000, 2 * MINUTE_MS]),
            dedup_window_ms=rng.choice([0, 3, 3, 3]) * MINUTE_MS,
            retention_ms=self.retention * MINUTE_MS,
        )
        self.world = World(root, settings, rng.choice(RULE_SETS), MIDNIGHT - 10)
        self.marks: dict[tuple[str, int, int], int] = {}

    def send(self) -> None:
        rng, now = self.random, self.world.now_ms // MINUTE_MS
        ages = rng.choice([[0], [0, 0, 1, 2, 3], [2, 3, 4, 5, 6, 7], [0, 15, 16, 150, DAY_MINUTES, 2 * DAY_MINUTES]])
        count = rng.choice([1, 5, 30])
        self.world.send(
            *(self.traffic.draw(now - rng.choice(ages), now - self.retention + 1, now) for _ in range(count))
        )

    def wait(self) -> None:
        self.world.wait(self.random.choice([0.3, 0.3, 1, 1, 3, 70]))

    def step(self) -> None:
        self.world.step()

    def defer(self) -> None:
        """Readers wait for the next step that doesn't. A replay may stage the records meanwhile, but not switch."""
        world = self.world
        while self.random.random() < 0.7:
            world.step(defers=True)
            for action in self.random.sample([self.send, self.wait, self.compact, self.expire, self.lose_state], 2):
                action()
            if world.timeline.replay and self.random.random() < 0.5:
                world.stage()
            self.check_marks()
        world.step()

    def settle(self) -> None:
        self.world.settle()

    def lose_step(self) -> None:
        run_step(self.world.store, self.world.next_step())

    def lose_state(self) -> None:
        forget_partition(self.world.store, 0)

    def compact(self) -> None:
        self.world.compact()

    def expire(self) -> None:
        timeline = self.world.timeline
        floor = min(timeline.expirable(), timeline.replay.start if timeline.replay else END_OF_TIME)
        if floor > timeline.floor:
            self.world.publish(Expire(floor))

    def replay(self) -> None:
        world, rng, replay = self.world, self.random, self.world.timeline.replay
        if replay is None:
            start = world.now_ms // MINUTE_MS - rng.choice([4, 16, self.retention])
            world.begin(rng.choice(RULE_SETS), start, rng.choice([1, 1, NEXT_DEFINITION]))
        elif rng.random() < 0.5:
            world.stage(rng.choice([1, None]))
            self.check_preview()
        elif replay.governs is None:
            world.publish(Cancel(replay.epoch.number)) if rng.random() < 0.1 else world.activate()
        elif world.timeline.exact_until >= replay.governs:
            world.switch()

    def check_preview(self) -> None:
        world, timeline, replay = self.world, self.world.timeline, self.world.timeline.replay
        if replay.done or replay.counted != timeline.archived or replay.start >= timeline.exact_until:
            return
        edges, expected, totals = [replay.start, timeline.exact_until], {}, {}
        before, after = world.expected(), world.expected(epoch=replay.epoch)
        replayed = [replay.start, min(timeline.exact_until, replay.governs or END_OF_TIME)]
        differing = (key for key in before.keys() | after.keys() if before.get(key) != after.get(key))
        moved = {(owner, campaign) for owner, campaign, minute in differing if edges[0] <= minute < edges[1]}
        for advertiser in {owner for owner, _ in moved}:
            (old,), (new,) = roll_up(before, advertiser, edges), roll_up(after, advertiser, edges)
            changes = {name: tuple(b - a for a, b in zip(old[name], new[name], strict=True)) for name in old}
            expected[advertiser] = {name: change for name, change in changes.items() if (advertiser, name) in moved}
            sides = [roll_up(side, advertiser, replayed)[0].values() for side in (before, after)]
            totals[advertiser] = tuple(sum(counts[at] for counts in side) for side in sides for at in (0, 1))
        staged = world.store, world.files("block"), timeline.schedule, replay.epoch.number, *edges
        restated = only_changed(compare_totals(*staged))
        assert (preview(*staged), restated.counts) == (expected, totals)
        for name, campaigns in restated.campaigns.items():
            moves = {campaign: (new[2] - new[0], new[3] - new[1]) for campaign, new in campaigns.items()}
            assert moves == {campaign: change[:2] for campaign, change in expected[name].items()}

    def check_counts(self) -> None:
        timeline = self.world.timeline
        self.world.check()
        start, step = max(timeline.floor, MIDNIGHT - 3 * DAY_MINUTES), self.random.choice([15, 60, DAY_MINUTES])
        first = start // step * step + step + self.random.choice([0, 0, 30, 45])
        self.world.check([start, *range(first, timeline.exact_until, step), timeline.exact_until])

    def check_marks(self) -> None:
        """An amended window's version never falls, and its counts are those of the log up to its `through`."""
        world, timeline = self.world, self.world.timeline
        windows = {(each["advertiser"], each["time"] // MINUTE_MS) for _, each in world.log}
        exact = sorted(window for window in windows if timeline.floor <= window[1] < timeline.exact_until)
        for advertiser, minute in self.random.sample(exact, min(6, len(exact))) + [key[:2] for key in self.marks][-6:]:
            if minute >= timeline.floor:
                (bucket,) = world.read(advertiser, [minute, minute + 1])
                key = advertiser, minute, timeline.epoch_of(minute).number
                assert bucket.version >= self.marks.get(key, 0)
                self.marks[key] = bucket.version
                through = max(bucket.through, timeline.span_of(minute).through)
                assert [bucket.campaigns] == roll_up(world.expected(through), advertiser, [minute, minute + 1])

    def check_archive(self) -> None:
        world, timeline, rng = self.world, self.world.timeline, self.random
        files, start = world.files("archive"), timeline.floor
        kept = [(position, each) for position, each in world.log if each["time"] // MINUTE_MS >= start]
        verdicts = {}
        for part in Selection().parts(world.store, files):
            verdicts |= zip(*Selection().read(part, ["position", "duplicate"]).to_pydict().values(), strict=True)
        repeated = world.duplicates()
        assert all(verdicts[position] == repeated[position] for position, _ in kept if position <= timeline.archived)

        advertiser, through, epoch = (
            rng.choice(ADVERTISERS),
            rng.randint(0, timeline.archived),
            timeline.schedule[-1][1],
        )
        for only in (None, advertiser):
            got = recount(world.store, timeline.settings, files, only, start, END_OF_TIME, epoch, through)
            expected = world.expected(through, epoch).items()
            assert as_table(got) == {key: n for key, n in expected if key[2] >= start and only in (None, key[0])}

        lines = [line for page in world.log_pages(advertiser, start, limit=40) for line in page]
        records = [{"position": position, "event": each} for position, each in kept if each["advertiser"] == advertiser]
        assert [{"position": line["position"], "event": line["event"]} for line in lines] == records

    def check_restore(self) -> None:
        world, timeline = self.world, self.world.timeline
        fold = Fold(timeline.settings)
        restore_fold(world.store, fold, world.files("archive"), timeline.exact_until, timeline.schedule)
        expected = {key: counts for key, counts in world.expected().items() if key[2] >= timeline.exact_until}
        assert as_table(fold.table()) == expected


@pytest.mark.parametrize("seed", range(24))
def test_a_random_history_equals_its_recount(tmp_path: Path, seed: int, request: pytest.FixtureRequest) -> None:
    if seed % 2:
        request.getfixturevalue("tiny_sizes")
    story = Story(tmp_path, seed)
    checks = [story.check_counts, story.check_marks, story.check_archive, story.check_restore]
    actions = [story.send] * 9 + [story.wait] * 5 + [story.step, story.settle, story.replay] * 4
    actions += [story.defer] * 3 * (seed >= 16)
    actions += [story.lose_step, story.lose_state, story.compact, story.compact, story.expire, *checks[:2]]
    for _ in range(2):
        for _ in range(90):
            story.random.choice(actions)()
        for check in checks:
            check()
