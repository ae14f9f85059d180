"""A busy leader refers standing fetches to a standby, whose loop then pays for the gateways in its place.

A standby can't tell how old its counts are, so its answers count as no younger than the leader's last. Hence a referral
is good for only a second, and then the leader answers and chooses again. See `journal/thin-homes.md`.
"""

from __future__ import annotations

from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from kestrel.serving.messages import Update
from kestrel.serving.render import Watermark

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LEAST_SENDERS, LEAST_BUSY = 8, 0.6
"""With fewer processes or a lighter loop, a leader would gain less than streams lose: a standby is a little behind."""
MARGIN, MOST_LOST = 0.1, 0.3
"""A standby's loop runs or waits for so much less of the time than its leader's, and waits for this much at most."""
HEARD_S = 0.3
PATIENCE_S, LAG_S, WARY_S = 0.18, 0.2, 3.0
"""If a standby's answer takes longer than the first, or is so much older than its leader's was, the process takes no
referral from that leader for the third."""
LONGEST_S = 1.0
"""A referral ends once its answers count as this old, so that a slow leader can still answer before they are stale."""
SENDERS_S = 5.0
"""A process counts for this long after its last standing fetch."""


def standbys_with_room(partition: Home) -> list[str]:
    """For a leader. It goes by the paces that choose an heir."""
    replica, now = partition.replica, partition.node.now().monotonic
    own = replica.pace
    if own.busy < LEAST_BUSY or replica.leader is None:
        return []
    return [
        peer.node
        for peer in replica.leader.peers.values()
        if peer.node in replica.leader.standbys and peer.warm and now < peer.heard + HEARD_S and peer.pace
        if peer.pace.lost <= MOST_LOST and peer.pace.busy + peer.pace.lost + MARGIN <= own.busy + own.lost
    ]


class Referral(NamedTuple):
    """Pure. Times are `uptime`s."""

    leader: str
    standby: str
    mark: Watermark
    """The leader's last. It has an age."""
    began: float
    """A moment before that snapshot was taken."""
    taken_at: float

    def dated(self, update: Update) -> Update | None:
        """A standby's update with the age of the leader's last, which counts from `began`. None if it is older.

        A later `as_of` earns it nothing: log time may have stepped forward while the standby fell behind.
        """
        if update.watermark.as_of < self.mark.as_of:
            return None
        return replace(update, watermark=replace(update.watermark, age_ms=self.mark.age_ms), by_replica=False)

    def lags(self, update: Update, now: float) -> bool:
        return now - self.taken_at > (update.watermark.as_of - self.mark.as_of) / 1000 + LAG_S

    def has_ended(self, now: float) -> bool:
        return now - self.began + (self.mark.age_ms or 0) / 1000 > LONGEST_S
