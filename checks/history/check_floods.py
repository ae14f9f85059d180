"""Checks of what floods were told, against what they left in the counts."""

from .findings import Findings
from .record import REFUSED_WITHIN_MS, Flood, Record, clock

UNANSWERED_SHARE = 0.0001
"""A long read that came too late to be refused may take longer than a flood waits."""


def check(record: Record, findings: Findings) -> None:
    for flood in record.floods:
        for shot in flood.shots:
            findings.seen["requests of floods"] += 1
            problems = {}
            if shot.status > 0 and shot.status not in (200, 202, 408, 429, 503):
                problems["errors"] = "an unexpected status"
            if shot.status == 429 and not shot.retry_after:
                problems["outcomes"] = "no Retry-After"
            if shot.status == 429 and not shot.durable and flood.steady:
                findings.seen["timed refusals"] += 1
                if shot.waited_ms > REFUSED_WITHIN_MS:
                    problems["quick refusals"] = "refused too late"
            if flood.counted is not None:
                counted = flood.counted.get(shot.number, 0)
                findings.seen["durable events of floods"] += shot.durable
                if counted < shot.durable:
                    problems["durability"] = f"only {counted} events are counted"
                elif counted > shot.durable + shot.in_doubt:
                    problems["not written"] = f"{counted} events are counted"
            for name, text in problems.items():
                findings.fail(name, f"{flood.what} at {clock(shot.sent)}: {text}: {shot}")
        if flood.steady:
            _check_steady(flood, findings)
        after = [post for post in record.posts if flood.calm[0] < post.sent < flood.calm[1]]
        findings.seen["requests after floods"] += len(after)
        if failed := [post for post in after if post.done < flood.calm[1] and post.status in (429, 503)]:
            text = f"{len(failed)} requests failed, the last {failed[-1].sent - flood.ended:.0f} ms after its end"
            findings.fail("overload ends", f"{flood.what}: {text}")


def _check_steady(flood: Flood, findings: Findings) -> None:
    silent = sum(shot.is_unanswered for shot in flood.shots)
    if silent > UNANSWERED_SHARE * len(flood.shots) or not any(shot.status > 0 for shot in flood.shots):
        findings.fail("quick refusals", f"{flood.what}: {silent:,} of {len(flood.shots):,} requests got no answer")
    if flood.takeovers > 0:
        findings.fail("survival", f"{flood.what} caused {flood.takeovers} takeovers")
