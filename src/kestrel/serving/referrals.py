"""A busy leader refers standing fetches to a standby, whose loop then pays for the gateways in its place.

Each referral is good for one standing fetch. So every two seconds the leader chooses again, and dates the answers that
follow: a standby can't tell how old its counts are. See `journal/thin-homes.md`.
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
LONGEST_S = 2.5
"""A leader's word dates answers for so long."""


def standbys_with_room(partition: Home) -> list[str]:
    """For a leader. It goes by the paces that choose an heir."""
    replica, now = partition.replica, partition.node.now().monotonic
    own = replica.pacing.offer(now)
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
    """It lies before that snapshot."""
    taken_at: float

    def dated(self, update: Update, now: float) -> tuple[Update, float] | None:
        """A standby's update as if it were the leader's, and a time to count its age from. None if it can't be dated.

        It is younger than the leader's by as much as its `as_of` is later, unless that has outrun this clock.
        """
        gained_s = (update.watermark.as_of - self.mark.as_of) / 1000
        began = self.began - (self.mark.age_ms or 0) / 1000 + gained_s
        if gained_s < 0 or began > now or now > self.taken_at + LONGEST_S:
            return None
        return replace(update, watermark=replace(update.watermark, age_ms=0), by_replica=False), began

    def lags(self, began: float, now: float) -> bool:
        """Takes what `dated` gave."""
        return now - began > self.taken_at - self.began + (self.mark.age_ms or 0) / 1000 + LAG_S
