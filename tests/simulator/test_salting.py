"""A history that began without a salt gets one when its log rises to level 6."""

import json
from unittest.mock import patch

from msgspec import UNSET
from msgspec.structs import replace

from kestrel import levels
from kestrel.counting.text import hash_keys
from kestrel.log.entry import Entry
from kestrel.settings import Settings
from kestrel.timeline.records import Restore, encode_record
from kestrel.timeline.timeline import Timeline
from tests.simulator import run
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED, Scene
from tests.simulator.world import World


class UnsaltedWorld(World):
    def __init__(self, *arguments):
        super().__init__(*arguments, level=levels.OLDEST)
        self.cluster = replace(self.cluster, id_salt=UNSET, level=levels.PREVIOUS)
        for process in self.processes.values():
            process.view.cluster = self.cluster
        self.later(self.random.uniform(5, 20), self._finish_upgrade)

    def _finish_upgrade(self):
        self.cluster = self.cluster.at_newest_level()
        self.announce()


def simulate(seed, story=None, **options):
    """The faults last until events no longer reach the minutes that are remembered under both keys."""
    with (
        patch.multiple(run, World=UnsaltedWorld, FAULTS_S=330.0),
        patch("secrets.token_bytes", lambda size: b"s" * size),
    ):
        return run.simulate(seed, story, **options)


def test_resends_count_once_while_the_salt_comes_in_under_faults_and_resizes():
    world = simulate(SEED, spread=True)
    assert world.oracle.seen["Level"] >= world.settings.partitions and world.oracle.seen["Sealed"]


def test_an_id_that_was_made_to_collide_hides_no_other_advertisers_event():
    def colliding(*texts, flag=None, salt=b""):
        """Stands in for crafted ids: without a salt, equal ids have equal keys whatever their advertisers."""
        return hash_keys(texts[-1], flag=flag) + hash_keys(texts[0], salt=salt) - hash_keys(texts[0])

    async def story(world):
        scene = Scene(world)
        assert world.settings.partitions == 1
        await soon(lambda: leading(world, 0) and leading(world, 0).timeline.level == levels.NEWEST)
        salted = world.settings.first_unreached(world.true_ms()) + world.settings.dedup_minutes
        await scene.until(salted * 60_000)
        for name, minute in ("late", scene.minute), ("live", salted):
            for advertiser in "bolt", "acme", "acme":
                await scene.sender.send([scene.event(name, minute * 60_000) | {"advertiser": advertiser}])
        for wait_ms in 0, 90_000:
            await scene.until(world.true_ms() + wait_ms)
            windows = json.loads(b"[%b]" % (await scene.reader.read("acme", confirmed=True)).windows)
            assert sum(each["campaigns"]["c1"]["impressions"] for each in windows if each["campaigns"]) == 2

    with patch("kestrel.counting.definition.hash_keys", colliding):
        simulate(SEED, story)


def test_an_unsalted_backup_gets_the_salt_of_the_cluster_that_restores_it():
    backup, timeline = Timeline(Settings(), level=levels.OLDEST), Timeline(Settings(id_salt=b"s" * 16))
    assert timeline.apply(Entry(1, 1, 60_000, False, encode_record(Restore(backup.snapshot().state))))
    settings = Timeline.restore(timeline.snapshot()).settings
    assert (settings.salt, settings.comparing_salt) == (b"", b"s" * 16)
