"""Checks of what the operator was told, and of what went on working, while the checker knew what was wrong."""

import re

from .check_ingest import pauses
from .findings import Findings
from .record import Claim, Ordeal, Record, clock

STOPPED_MS = 15_000
"""A pause in an advertiser's acknowledgements that is no mere takeover, also on a busy machine."""
LOSSY_STEPS = ("trust-disks", "accept-loss")
_LAST_RESORT = re.compile(r'Put a copy back[^"]*')
_UNLESS_STARTED = re.compile(r'Start [^".]* again\. If that can.t be done[^"]*')


def check(record: Record, findings: Findings) -> None:
    stops = [pause for pause in pauses(record) if pause[1] - pause[0] > STOPPED_MS] if record.ordeals else []
    for ordeal in record.ordeals:
        for claim in ordeal.claims:
            findings.seen[f"answers from {claim.source} in an ordeal"] += 1
            _check_claim(ordeal, claim, findings)
        for start, end in stops if ordeal.live else []:
            if (length := min(end, ordeal.ended) - max(start, ordeal.began)) > STOPPED_MS:
                findings.fail("live counting", f"{ordeal.what} stopped saving for {length:.0f} ms from {clock(start)}")


def _check_claim(ordeal: Ordeal, claim: Claim, findings: Findings) -> None:
    what = f"{claim.source} at {clock(claim.sent)}, {(claim.sent - ordeal.began) / 1000:.1f} s into {ordeal.what}"
    if claim.safe and claim.lacking:
        findings.fail("gates", f"{what} passed with {len(claim.lacking)} files missing, such as {claim.lacking[0]}")
    if claim.done > ordeal.ended:
        return
    if claim.source == "cluster wait" and claim.safe and ordeal.unsafe:
        findings.fail("gates", f"{what} passed")
    if claim.source == "status":
        due = claim.sent > ordeal.began + ordeal.notice_ms
        if due and ordeal.cause is not None and (claim.safe or ordeal.cause not in claim.text):
            findings.fail("status", f"{what} is healthy, or lacks {ordeal.cause!r}: {claim.text[:600]}")
        advice = _LAST_RESORT.sub("", claim.text) if ordeal.looks_damaged else claim.text
        advice = _UNLESS_STARTED.sub("", advice) if ordeal.ends_nodes else advice
        if ordeal.mendable and any(step in advice for step in LOSSY_STEPS):
            findings.fail("advice", f"{what} advises a step that loses data: {claim.text[:900]}")


def outage_ms(record: Record) -> float:
    """For how much of the load events could rightly be refused."""
    return sum(max(0, min(each.ended, record.ended) - each.began) for each in record.ordeals if each.outage)
