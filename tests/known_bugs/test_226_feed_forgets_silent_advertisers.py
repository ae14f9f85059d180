"""After an accepted loss, the feed sends no emptied window for an advertiser that only a lost block names."""

from tests.changes.test_gone_windows import after_an_upgrade_and_a_loss, world  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("earlier releases kept no list of advertisers")
def test_an_advertiser_without_rates_or_new_events_gets_its_emptied_windows(world):  # noqa: F811
    require(not after_an_upgrade_and_a_loss(world), "the follower keeps counts that are gone")
