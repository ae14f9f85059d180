"""`docs/kafka.md`: a consumer holds an overloaded partition's events, "and sends the others on"."""

from kestrel.loading.refused import Refused
from tests.known_bugs.expecting import known_bug, require


@known_bug("all advertisers share one size of piece, and take it in turn")
def test_a_sound_advertiser_does_not_wait_for_a_slow_partitions_pieces():
    refused, sound = Refused(), 0
    refused.add([(b'{"advertiser":"slow%d"}' % (n % 500), "slow") for n in range(50_000)], 0)
    for turn in range(60):
        if turn == 40:
            refused.add([(b'{"advertiser":"sound"}', "sound")] * 5000, 0)
        taken = refused.take(now := 10 * turn)
        slow = [index for index, held in enumerate(taken) if held.origin == "slow"]
        left = slow if len(slow) > 600 else []
        sound += sum(held.origin == "sound" for held in refused.settle(taken, left, now, 0, bool(left)))
    require(sound == 5000, f"20 requests have carried {sound} of its 5,000 events")
