"""Checks of one advertiser's answers: each by itself, against each other, and against the recount."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable

from .findings import Findings, describe, total
from .record import MINUTE, Answer, Counts, Record, Window, clock
from .recount import Judge, Minute
from .run import FINAL

FRESH_MS = 3000


def is_plain(answer: Answer) -> bool:
    return answer.step == "minute" and answer.campaign is None


def check_each(record: Record, answers: list[Answer], findings: Findings) -> None:
    for answer in answers:
        windows, error = answer.windows, record.clock_error
        edges = [answer.start, *(edge for window in windows for edge in (window.start, window.end)), answer.end]
        if not answer.streamed and edges[::2] != edges[1::2]:
            findings.fail("shape", f"the windows do not tile the range: {describe(answer)}")
        if answer.as_of > answer.done + error:
            findings.fail("staleness", f"as_of lies in the future: {describe(answer)}")
        if not answer.stale and answer.as_of < answer.sent - FRESH_MS - error:
            findings.fail("staleness", f"old, but not marked stale: {describe(answer)}")
        if answer.age_ms is not None and answer.stale != (answer.age_ms > FRESH_MS):
            findings.fail("staleness", f"stale contradicts age_ms {answer.age_ms}: {describe(answer)}")
        if answer.age_ms is not None and answer.as_of + answer.age_ms < answer.sent - error:
            findings.fail("staleness", f"older than its age_ms {answer.age_ms}: {describe(answer)}")
        findings.seen["stale answers"] += answer.stale
        for window in windows:
            if window.closed and answer.done + error < window.end + record.settings.lateness_ms:
                findings.fail("closing", f"closed too soon: {describe(answer, window)}")
            if (window.exact and not window.closed) or window.version > answer.cursor:
                findings.fail("shape", f"exact but open, or newer than its cursor: {describe(answer, window)}")
            if not answer.streamed and window.exact != (window.end <= answer.exact_until):
                findings.fail("shape", f"its kind contradicts exact_until: {describe(answer, window)}")
            if answer.step == "minute" and window.end - window.start != MINUTE:
                findings.fail("shape", f"not a minute: {describe(answer, window)}")
            if answer.step == "minute" and window.exact and (window.cause is None or window.through is None):
                findings.fail("shape", f"no cause or through: {describe(answer, window)}")


def check_order(answers: list[Answer], findings: Findings) -> None:
    """Cursors and versions never go back: for one reader, and for a read without a cursor after anyone's."""
    by_end = sorted(answers, key=lambda answer: answer.done)
    ends = [answer.done for answer in by_end]
    newest = list(itertools.accumulate(by_end, _newer))
    last: dict[tuple[str, str | None, int, int], tuple[Answer, Window]] = {}
    for answer in by_end:
        before = bisect.bisect_left(ends, answer.sent)
        if answer.after is None and before and (had := newest[before - 1]).cursor > answer.cursor:
            findings.fail("newest", f"{describe(answer)} is older than {describe(had)}")
        if answer.after is not None and answer.cursor < answer.after:
            findings.fail("cursor", describe(answer))
        for window in answer.windows:
            key = answer.reader, answer.campaign, window.start, window.end
            if key in last and _goes_back(last[key][1], window):
                findings.fail("versions", f"{describe(*last[key])}, then {describe(answer, window)}")
            last[key] = answer, window


def _newer(first: Answer, second: Answer) -> Answer:
    return second if second.cursor > first.cursor else first


def _goes_back(old: Window, new: Window) -> bool:
    return new.version < old.version or new.exact < old.exact or new.closed < old.closed


def _content(window: Window) -> object:
    return window.counts, window.exact, window.closed, window.epoch


def check_lives(answers: list[Answer], findings: Findings) -> None:
    """All sightings of a minute, by any reader, must form one story."""
    lives: defaultdict[int, list[tuple[Answer, Window]]] = defaultdict(list)
    for answer in filter(is_plain, answers):
        for window in answer.windows:
            lives[window.start].append((answer, window))
    for life in lives.values():
        polled = sorted((each for each in life if not each[0].streamed), key=lambda s: (s[0].cursor, -s[1].version))
        for first, second in itertools.pairwise(polled):
            if _goes_back(first[1], second[1]):
                findings.fail("versions", f"by cursor, {describe(*first)} precedes {describe(*second)}")
        life.sort(key=lambda sighting: sighting[1].version)
        for first, second in itertools.pairwise(life):
            if problem := _step_problem(first[1], second[1]):
                findings.fail(problem, f"{describe(*first)}, then {describe(*second)}")
            _note_step(first[1], second[1], findings)


def _step_problem(old: Window, new: Window) -> str | None:
    if old.version == new.version:
        return "one version" if _content(old) != _content(new) else None
    if _goes_back(old, new) or new.epoch < old.epoch:
        return "versions"
    if total(new) < total(old):
        return "paths agree" if not old.exact else "causes"
    changed = (old.counts, old.epoch) != (new.counts, new.epoch)
    if changed and old.closed and not old.exact and (not new.exact or new.cause == "close"):
        return "paths agree"
    if changed and old.exact and (new.cause == "close" or (new.cause == "epoch" and new.epoch == old.epoch)):
        return "causes"
    return None


def _note_step(old: Window, new: Window, findings: Findings) -> None:
    if old.counts:
        findings.seen["cutovers"] += new.exact and not old.exact
        findings.seen["closed-to-exact comparisons"] += old.closed and not old.exact and new.cause == "close"
        findings.seen["amendments"] += old.exact and total(new) > total(old)
        findings.seen["switches"] += old.exact and new.epoch > old.epoch


def check_counts(
    record: Record, answers: list[Answer], minutes: defaultdict[int, Minute], judges: dict[int, Judge], found: Findings
) -> None:
    shown: defaultdict[str, dict[int, Window]] = defaultdict(dict)
    for answer in filter(is_plain, answers):
        for window in answer.windows:
            check_window(answer, window, minutes[window.start], judges, found)
        windows: dict[int, Window | None] = {window.start: window for window in answer.windows}
        if answer.streamed:
            # A stream's reader keeps each window until it is replaced, and takes one that never came for empty.
            shown[answer.reader].update({window.start: window for window in answer.windows})
            windows = {start: shown[answer.reader].get(start) for start in minutes if start >= answer.start}
        due = due_by(record, answer)
        for start, seen in windows.items():
            if (saved := minutes[start].first_omission(total(seen) if seen else 0)) < due:
                found.fail(
                    "inclusion", f"lacks an event of {clock(start)} saved at {clock(saved)}: {describe(answer, seen)}"
                )


def due_by(record: Record, answer: Answer) -> float:
    """The answer must have every event that was saved before this."""
    due = answer.as_of - record.clock_error
    if answer.after is None:
        return max(due, answer.sent)
    return due if answer.stale else max(due, answer.sent - FRESH_MS)


def records_counted(window: Window, minute: Minute) -> int:
    counted = minute.through(window.through or 0 if window.exact else window.version)
    return min(counted, total(window)) if window.closed and not window.exact else counted


def check_window(answer: Answer, window: Window, minute: Minute, judges: dict[int, Judge], found: Findings) -> None:
    check = "exact recount" if window.exact else "provisional recount"
    found.seen[f"{check}s"] += bool(window.counts)
    counted = records_counted(window, minute)
    if window.epoch not in judges:
        found.fail("epochs", f"names an unknown epoch: {describe(answer, window)}")
    elif window.counts != (expected := minute.counts(judges[window.epoch], counted)):
        found.fail(check, f"{describe(answer, window)} has {window.counts}; {counted} records give {expected}")
    elif window.counts and window.epoch > 1:
        found.seen[f"recounts with rules of definition {judges[window.epoch].definition}"] += 1


def check_streams(record: Record, answers: list[Answer], findings: Findings) -> None:
    """A message may be held up on its way, so only a steady flow of old ones shows silent staleness."""
    runs: dict[tuple[str, float], list[float]] = defaultdict(list)
    for answer in answers:
        if answer.streamed:
            run = runs[answer.reader, answer.sent]
            if answer.stale or answer.done - answer.as_of < FRESH_MS + record.clock_error + 1000:
                run.clear()
            elif not run or answer.done - run[-1] > 500:
                run.append(answer.done)
                if len(run) == 5:
                    findings.fail("staleness", f"a stream keeps sending old messages as fresh: {describe(answer)}")


def add_up(windows: Iterable[Window], campaign: str | None = None) -> Counts:
    sums: Counts = {}
    for window in windows:
        for name, (a, b, c, d) in window.counts.items():
            if campaign in (None, name):
                e, f, g, h = sums.get(name, (0, 0, 0, 0))
                sums[name] = (a + e, b + f, c + g, d + h)
    return sums


def check_views(answers: list[Answer], findings: Findings) -> None:
    """A roll-up or a single campaign, against the same reader's minutes just before and after."""
    by_reader = defaultdict(list)
    for answer in answers:
        by_reader[answer.reader].append(answer)
    for reads in by_reader.values():
        for before, view, after in zip(reads, reads[1:], reads[2:], strict=False):
            same_range = len({(each.start, each.end) for each in (before, view, after)}) == 1
            if same_range and is_plain(before) and is_plain(after) and not is_plain(view):
                for window in view.windows:
                    _check_view(view, window, _inside(before, window), _inside(after, window), findings)


def _inside(answer: Answer, outer: Window) -> list[Window]:
    return [window for window in answer.windows if outer.start <= window.start < outer.end]


def _check_view(view: Answer, window: Window, old: list[Window], new: list[Window], findings: Findings) -> None:
    if not old or not new:
        return
    low, high = add_up(old, view.campaign), add_up(new, view.campaign)
    right = all(
        sum(low.get(c, ())) <= sum(window.counts.get(c, ())) <= sum(high.get(c, ())) for c in {*high, *window.counts}
    )
    right &= all(each.exact for each in old) <= window.exact <= all(each.exact for each in new)
    right &= max(each.version for each in old) <= window.version <= max(each.version for each in new)
    if list(map(_content, old)) == list(map(_content, new)):
        epochs = sorted({each.epoch for each in old})
        right &= window.counts == low and window.epoch == epochs[-1]
        right &= view.step == "minute" or sorted(window.epochs or []) == epochs
    findings.seen["roll-ups"] += 1
    if not right:
        versions = [max(each.version for each in side) for side in (old, new)]
        findings.fail(
            "roll-ups", f"{view.step} {describe(view, window)} {window}, between {low} and {high}, {versions}"
        )


def check_final(
    record: Record, answers: list[Answer], minutes: defaultdict[int, Minute], fence: int, findings: Findings
) -> list[Window]:
    """At the end every record up to the fence is counted, whether or not its sender heard of it."""
    final = [answer for answer in answers if answer.reader == FINAL]
    windows = []
    for answer in filter(is_plain, final):
        for window in answer.windows:
            windows.append(window)
            if not window.exact or total(window) < minutes[window.start].through(fence):
                findings.fail("completion", f"not exact, or lacks records: {describe(answer, window)}")
    if len(windows) != sum((end - start) // MINUTE for start, end in record.spans):
        findings.fail("completion", "an advertiser's final reads are missing")
    for answer in final:
        if not is_plain(answer) and not record.unfinished:
            for window in answer.windows:
                if window.counts != add_up(each for each in windows if window.start <= each.start < window.end):
                    findings.fail("roll-ups", f"differs from the final minutes: {describe(answer, window)}")
    return windows
