"""In a flood of connections, a request that has already waited is admitted although saving is slow."""

from kestrel.load.overload import REFUSE_AFTER_S
from tests.gateway.test_newcomers import Gateway
from tests.known_bugs.expecting import known_bug, require

SAVING_S = 0.8
"""As on three nodes that share one core."""


class SlowlySaving(Gateway):
    """It has no other senders, so only the flood's own requests tell it how long saving takes."""

    def __init__(self, crowd):
        super().__init__(crowd)
        self.admitted, self.arrivals.saving_s = [], self._saving_s

    def _saving_s(self):
        """As `Ingest.saving_s`."""
        ages_s = [self.now - at for _, at in self.admitted]
        return max((min(age_s, SAVING_S) for age_s in ages_s if age_s < SAVING_S + REFUSE_AFTER_S), default=0.0)

    def _take(self, sent, client, refusing):
        super()._take(sent, client, refusing)
        if not refusing:
            self.admitted.append((sent, self.now))


@known_bug("a gateway that admits nobody forgets how slow saving is")
def test_each_request_of_a_flood_is_answered_or_refused_within_a_second():
    gateway = SlowlySaving(1500).run(5, other_work_s=0.1)
    assert gateway.admitted and max(gateway.refused_after_s) < 1
    late = [at + SAVING_S - sent for sent, at in gateway.admitted if at + SAVING_S - sent > 1]
    require(not late, f"{len(late)} of {len(gateway.admitted)} took over a second, up to {max(late, default=0):.2f} s")
