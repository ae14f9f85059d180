"""Checks of the whole network's answers: against each other, and against the recounts of all advertisers.

Other clients' advertisers are counted in them too, so `other` has only a lower bound.
"""

import bisect
from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from . import check_answers
from .findings import Findings, describe, total
from .record import Answer, Record, Window, clock
from .recount import Judge, Minute

Recounts = Mapping[str, defaultdict[int, Minute]]
"""By advertiser, and then by the start of each minute."""


def check(record: Record, recounts: Recounts, judges: dict[int, Judge], findings: Findings) -> None:
    answers = sorted(record.network, key=lambda answer: answer.done)
    for answer in answers:
        findings.seen["network's messages" if answer.streamed else "network's reads"] += 1
        findings.seen["network's stale answers"] += answer.stale
    check_answers.check_each(record, [*map(_as_one_advertisers, answers)], findings)
    check_answers.check_streams(record, answers, findings)
    _check_versions(answers, findings)
    held: defaultdict[tuple[str, float], dict[int, Window]] = defaultdict(dict)
    minutes = sorted({start for own in recounts.values() for start in own})
    for answer in answers:
        windows = held[answer.reader, answer.sent] if answer.streamed else {}
        windows |= {window.start: window for window in answer.windows}
        if len(listed := {name for window in windows.values() for name in window.counts}) > (answer.top or 0):
            findings.fail("top", f"top={answer.top} lists {len(listed)} advertisers: {describe(answer)}")
        for start in minutes:
            if answer.start <= start and (answer.streamed or start < answer.end):
                _check_inclusion(record, answer, start, windows.get(start), listed, recounts, findings)
        for window in answer.windows:
            _check_recount(answer, window, recounts, judges, findings)


def _as_one_advertisers(answer: Answer) -> Answer:
    """With the labels that only those have, for the checks that both share."""
    windows = [replace(window, cause="close", through=0) for window in answer.windows]
    return replace(answer, windows=windows, cursor=max([0, *(window.version for window in windows)]))


def _check_versions(answers: list[Answer], findings: Findings) -> None:
    """A reader's never fall. Without a cursor, nor do anyone's that were known before it asked."""
    own: dict[tuple[str, int], tuple[Answer, Window]] = {}
    newest: defaultdict[int, list[tuple[float, Answer, Window]]] = defaultdict(list)
    for answer in answers:
        for window in answer.windows:
            before, known = own.get((answer.reader, window.start)), newest[window.start]
            if before and _goes_back(before[1], window):
                findings.fail("versions", f"{describe(*before)}, then {describe(answer, window)}")
            if before and before[1].version == window.version and total(before[1]) != total(window):
                findings.fail("one version", f"{describe(*before)}, then {describe(answer, window)}")
            at = bisect.bisect_left(known, answer.sent, key=lambda each: each[0])
            if answer.after is None and at and _goes_back(known[at - 1][2], window):
                findings.fail("newest", f"{describe(answer, window)} is older than {describe(*known[at - 1][1:])}")
            own[answer.reader, window.start] = answer, window
            if not known or window.version > known[-1][2].version:
                known.append((answer.done, answer, window))


def _goes_back(old: Window, new: Window) -> bool:
    return new.version < old.version or new.exact < old.exact or new.closed < old.closed


def _check_inclusion(
    record: Record,
    answer: Answer,
    start: int,
    window: Window | None,
    listed: set[str],
    recounts: Recounts,
    findings: Findings,
) -> None:
    """A stream's reader takes a window that never came for empty."""
    due, unlisted = check_answers.due_by(record, answer), 0
    for name, minutes in recounts.items():
        owed = minutes[start].saved_before(due) if start in minutes else 0
        if name not in listed:
            unlisted += owed
        elif (shown := sum(window.counts.get(name, ())) if window else 0) < owed:
            findings.fail("inclusion", f"{name} has {shown} of {owed} events at {clock(start)}: {describe(answer)}")
    if (shown := sum(window.other or ()) if window else 0) < unlisted:
        findings.fail("inclusion", f"other has {shown} of {unlisted} events at {clock(start)}: {describe(answer)}")


def _check_recount(
    answer: Answer, window: Window, recounts: Recounts, judges: dict[int, Judge], findings: Findings
) -> None:
    """Each listed advertiser's counts are those of its first so many records, under one of the window's epochs."""
    for name in window.counts.keys() & recounts.keys():
        findings.seen["network's recounts"] += 1
        minute, shown = recounts[name][window.start], window.counts[name]
        by_epoch = (minute.counts(judges[epoch], sum(shown)) for epoch in window.epochs or () if epoch in judges)
        possible = [tuple(map(sum, zip(*counts.values(), strict=True))) for counts in by_epoch]
        if shown not in possible:
            check = "exact recount" if window.exact else "provisional recount"
            findings.fail(check, f"{name} has {shown}, and its records give {possible}: {describe(answer, window)}")
