"""The rule of a takeover: which replies to a fence prove that the term has ended, and hold all that it committed."""

from collections.abc import Callable
from itertools import combinations

from kestrel.log.messages import Fenced
from kestrel.log.places import before_recovery, is_on_copy
from kestrel.log.route import Route, Voter

Replies = dict[str, Fenced]


def end_of(replies: Replies) -> int:
    return max(reply.last for reply in replies.values())


def covers(route: Route, replies: Replies) -> bool:
    """Whether the replies end the term and hold all that it committed.

    Any two voters may have committed a record, so each pair must be accounted for. One reply is enough for a pair if
    it *speaks for* its voter, since it then vouches for what it lacks as well as for what it has. Any other reply may
    come from an outdated disk, so it takes both of the pair, one of them on a sound disk.

    A disk that can't be read has not answered for what lies on it: the other one may only look sound. Nor has one
    whose records beyond a hole have yet to be joined up.
    One that is `torn` counts as sound only if the other does too.
    """
    if lacks_remembered_commits(replies):
        return False
    end = end_of(replies)
    for pair in _pairs_without(_speaks_for, route, replies):
        answered = [replies[voter.node] for voter in pair if voter.node in replies]
        longer_once = [reply for reply in answered if reply.held > end]
        if any(reply.may_grow_back or (reply.has_remnant and reply.last < end) for reply in longer_once):
            return False
        sound = [reply for reply in answered if reply.intact and reply.held <= end]
        if len(answered) < 2 or (len(sound) < 2 and all(reply.torn for reply in sound)):
            return False
    return not rests_on_copies(route, replies)


def lacks_remembered_commits(replies: Replies) -> bool:
    """One machine's memory of a commit outweighs any number of disks that look sound."""
    return max(reply.committed for reply in replies.values()) > end_of(replies)


def rests_on_copies(route: Route, replies: Replies) -> bool:
    """Two copies of folders may both be older than the crash. Then only the leader holds all that they committed.

    That takes a leader that has not crashed, since two followers can commit what the leader has yet to sync.
    """
    end, crashed = end_of(replies), _pairs_without(_has_not_crashed, route, replies)
    if route.leader and all(voter.node != route.leader for pair in crashed for voter in pair):
        return False
    sound = {node: reply for node, reply in replies.items() if reply.intact and reply.held <= end}
    for pair in _pairs_without(_speaks_for, route, replies):
        copies = [_is_copy_of_crashed(sound[voter.node], voter) for voter in pair if voter.node in sound]
        if copies and all(copies):
            return True
    return False


def rests_on_crashed_runs(route: Route, replies: Replies) -> bool:
    """If so, the next term skips positions, in case these machines have gone back without a trace."""
    return bool(_pairs_without(_has_not_crashed, route, replies))


def _speaks_for(reply: Fenced, voter: Voter) -> bool:
    return _has_not_crashed(reply, voter) or _has_lost_nothing(reply, voter)


def _has_not_crashed(reply: Fenced, voter: Voter) -> bool:
    """The voter's run itself has answered, or has left proof of a clean stop on this disk."""
    return voter.incarnation in (reply.incarnation, *reply.ended)


def _has_lost_nothing(reply: Fenced, voter: Voter) -> bool:
    """The machine has outlived the voter's run, and the run's own folder holds all that it acknowledged."""
    if reply.acknowledged is None or voter.incarnation != before_recovery(voter.incarnation):
        return False  # A rebuilt route may have missed a later run, which acknowledged more.
    return reply.intact and reply.last >= reply.acknowledged and not is_on_copy(reply.incarnation, voter.incarnation)


def _is_copy_of_crashed(reply: Fenced, voter: Voter) -> bool:
    return is_on_copy(reply.incarnation, voter.incarnation) and before_recovery(voter.incarnation) not in reply.ended


def _pairs_without(proof: Callable[[Fenced, Voter], bool], route: Route, replies: Replies) -> list[tuple[Voter, Voter]]:
    """The pairs of voters of which neither has given that proof."""
    end = end_of(replies)

    def is_proven(voter: Voter) -> bool:
        reply = replies.get(voter.node)
        return reply is not None and reply.held <= end and proof(reply, voter)

    return list(combinations([voter for voter in route.voters if voter.incarnation and not is_proven(voter)], 2))
