"""Limits that only work together. A node checks them when it starts, so that no change to one can break another."""

from kestrel import limits
from kestrel.fastpath import state
from kestrel.log import peer, timing
from kestrel.net import frames
from kestrel.partition import intake, replication, shard
from kestrel.slowpath import step
from kestrel.workers import pool


def broken() -> list[str]:
    relations = {
        "an entry must fit in a partition's queue, also while late events are refused": (
            intake.ENTRY_BYTES + limits.EVENT_BYTES <= limits.UNCOMMITTED_BYTES // 2
        ),
        "a bundle of entries must fit in a message": (
            replication.BUNDLE_BYTES + peer.MESSAGE_BYTES + limits.UNCOMMITTED_BYTES <= frames.MESSAGE_BYTES
        ),
        "a checkpoint must fit in a message": (
            replication.BUNDLE_BYTES + peer.SNAPSHOT_BYTES + 2 * peer.MESSAGE_BYTES <= frames.MESSAGE_BYTES
        ),
        "a gateway must have room for the largest body": (
            limits.BODY_BYTES <= limits.INCOMING_BYTES * 3 // 4
            and limits.BODY_BYTES_UNZIPPED <= limits.LARGE_BODY_BYTES
        ),
        "a step must begin well before the backlog refuses late events": (
            2 * state.STEP_BYTES <= limits.UNARCHIVED_BYTES // 2
        ),
        "a step must be able to pack what it is given": state.SPREAD_STEPS * state.STEP_BYTES <= step.MOST_PACKED_BYTES,
        "followers must miss several heartbeats, and agree on it, before one campaigns": (
            3 * timing.HEARTBEAT <= timing.AGREE_SILENCE < timing.SILENCE <= timing.STALL
        ),
        "a request must outlast a takeover": timing.SILENCE + 2 * timing.RANK_DELAY < limits.INGEST_DEADLINE_S,
        "an idle partition must not look stale, even across a takeover": (
            1000 * (timing.TICK + timing.STALL + timing.SILENCE) < limits.STALE_AFTER_MS
        ),
        "a hung worker must be replaced, and then its leader, before a late closing refuses events": (
            pool.HUNG_S < shard.STUCK_S < limits.CLOSING_LAG_MS / 1000 / 2
        ),
    }
    return [rule for rule, holds in relations.items() if not holds]


def check() -> None:
    if rules := broken():
        raise ValueError(f"this build's limits contradict each other: {'; '.join(rules)}")
