"""Runs every check on a record, and says what came of it."""

import itertools
from collections import Counter, defaultdict

from . import check_answers, check_feeds, check_floods, check_measures, check_network, check_ordeals, check_tops
from .check_epochs import Epochs
from .check_ingest import DURABLE, NEVER_WRITTEN, Fates, pauses
from .check_invoices import Books
from .check_records import Records
from .findings import Findings
from .record import Answer, Log, Record, clock
from .recount import Judge, recount


def check(record: Record) -> Findings:
    findings = Findings()
    for name, text in record.troubles:
        findings.fail(name, text)
    _check_calls(record, findings)
    fates, epochs = Fates(record, findings), Epochs(record, findings)
    _check_logs(record, fates, findings)
    _check_excerpts(record, fates, findings)
    judges = {each["epoch"]: Judge(each["rules"] or {}, each["definition"]) for each in record.epochs}
    by_advertiser: defaultdict[int, list[Answer]] = defaultdict(list)
    for answer in record.answers:
        by_advertiser[answer.advertiser].append(answer)
        findings.seen["stream messages" if answer.streamed else "reads"] += 1
    recounts = {}
    for advertiser in range(len(record.advertisers)):
        answers, log = by_advertiser[advertiser], record.logs.get(advertiser)
        minutes = recount(record, log or Log(), fates)
        answers = check_tops.made_whole(answers, minutes, judges, findings) if log else _without_tops(answers)
        check_answers.check_each(record, answers, findings)
        check_answers.check_order(answers, findings)
        check_answers.check_lives(answers, findings)
        check_answers.check_streams(record, answers, findings)
        check_answers.check_views(answers, findings)
        epochs.check(answers)
        if log is not None:
            recounts[record.advertisers[advertiser]] = minutes
            check_answers.check_counts(record, answers, minutes, judges, findings)
            serial = record.fences[advertiser]
            fence = log.positions[log.serials.index(serial)] if serial in log.serials else 0
            final = check_answers.check_final(record, answers, minutes, fence, findings)
            books = Books(record, advertiser, findings)
            books.check(minutes, judges, final)
            books.check_evidence(log, minutes, judges)
            records = Records(record, advertiser, answers, minutes, judges, findings)
            records.check()
            check_feeds.check_changes(record, advertiser, answers, minutes, judges, final, findings)
            check_feeds.check_spend(record, advertiser, minutes, records, final, findings)
    findings.seen["deltas"] = record.deltas
    check_network.check(record, recounts, judges, findings)
    check_ordeals.check(record, findings)
    check_floods.check(record, findings)
    check_measures.check(record, judges, findings)
    _check_progress(record, findings)
    return findings


def _without_tops(answers: list[Answer]) -> list[Answer]:
    return [answer for answer in answers if answer.top is None]


def _check_calls(record: Record, findings: Findings) -> None:
    for call in record.calls:
        conflict = call.status == 409 and (call.method == "POST" or call.path.endswith("/preview"))
        if call.status >= 300 and call.status not in (429, 503) and not conflict:
            findings.fail("errors", f"{call.method} {call.path} at {clock(call.sent)}: {call.status} {call.reply}")
        if call.path == "/v1/audit" and call.status == 200:
            findings.seen["audits"] += 1
            if not call.reply["ok"]:
                findings.fail("audits", f"at {clock(call.sent)}: {str(call.reply)[:900]}")


def _check_logs(record: Record, fates: Fates, findings: Findings) -> None:
    events = record.events
    logged = bytearray(len(events.key))
    for advertiser, log in record.logs.items():
        findings.seen["log records"] += len(log.serials)
        for text in log.foreign:
            findings.fail("log", f"advertiser {advertiser} has a record that nobody sent: {text}")
        if any(first >= second for first, second in itertools.pairwise(log.positions)):
            findings.fail("log", f"the positions of advertiser {advertiser} do not rise")
        for serial in log.serials:
            logged[serial] = 1
    for serial, (state, present) in enumerate(zip(fates.state, logged, strict=True)):
        if present and (state == NEVER_WRITTEN or serial in events.flaws):
            findings.fail("not written", f"{_describe(record, serial)} is in the log, though refused or invalid")
        elif not present and state == DURABLE and events.advertiser[serial] in record.logs:
            findings.fail("durability", f"{_describe(record, serial)} was acknowledged, and is not in the log")


def _check_excerpts(record: Record, fates: Fates, findings: Findings) -> None:
    """Each is a prefix of the final log's records in its range, with all that was durable before the request."""
    times = record.events.time
    for excerpt in record.excerpts:
        if (final := record.logs.get(excerpt.advertiser)) is None:
            continue
        findings.seen["log excerpts"] += 1
        what = f"the log of advertiser {excerpt.advertiser} for {clock(excerpt.start)}, read at {clock(excerpt.sent)},"
        records = zip(final.positions, final.serials, strict=True)
        whole = [(position, serial) for position, serial in records if excerpt.start <= times[serial] < excerpt.end]
        got = list(zip(excerpt.log.positions, excerpt.log.serials, strict=True))
        if excerpt.log.foreign or got != whole[: len(got)]:
            findings.fail("log excerpts", f"{what} is no prefix of the final log")
        absent = {serial for _, serial in whole[len(got) :]}.difference(excerpt.log.serials)
        if owed := [serial for serial in absent if fates.durable_at[serial] < excerpt.sent]:
            findings.fail("log excerpts", f"{what} lacks {len(owed)} acknowledged events, such as {min(owed)}")


def _describe(record: Record, serial: int) -> str:
    return f"event {serial} of advertiser {record.events.advertiser[serial]} at {clock(record.events.time[serial])}"


def _check_progress(record: Record, findings: Findings) -> None:
    seen, seconds = findings.seen, (record.ended - record.began) / 1000
    for text in [] if record.may_wait else record.unfinished:
        findings.fail("completion", text)
    share = (0.3 if record.may_wait else 0.6) * (1 - check_ordeals.outage_ms(record) / 1000 / seconds)
    least = {
        "durable events": max(10 * seconds, seen["events"] * share),
        "reads": 2 * seconds,
        "stream messages": seconds,
        "exact recounts": seconds,
        "provisional recounts": seconds,
        **dict.fromkeys(["cutovers", "amendments", "saved receipts", "roll-ups", "invoices", "rejected"], 1),
        **dict.fromkeys(["log excerpts", "audits", "verdicts", "tops", "exact breakdowns"], 1),
    }
    if not record.may_wait:
        least |= {"activated epochs": 2 if record.measured else 1, "adjustments": 1, "files of evidence": 1}
        least |= {"final tables of changes": 1, "final spends": 1}
        least |= {"network's reads": 1, "network's messages": 1, "network's recounts": 1}
    for name, count in least.items():
        if seen[name] < count:
            findings.fail("substance", f"only {seen[name]} {name}; a run needs {count:.0f}")
    if len(record.logs) < len(record.advertisers) * (0.5 if record.may_wait else 1):
        findings.fail("substance", f"only {len(record.logs)} of {len(record.advertisers)} logs were read")


def report(record: Record, findings: Findings) -> str:
    """The details first and the verdict last, for tools that show only the end."""
    lines = _pause_lines(record)
    for name, examples in findings.examples.items():
        lines += [f"VIOLATION {name}: {text}" for text in examples]
    if record.may_wait and record.unfinished:
        lines.append(f"Still waiting, as allowed ({len(record.unfinished)}): {'; '.join(record.unfinished[:4])}")
    lines.append("Checked: " + ", ".join(f"{count:,} {name}" for name, count in findings.seen.items()))
    rate = findings.seen["durable events"] / (record.ended - record.began) * 1000
    run = f"seed {record.seed}, {rate:,.0f} events/s, {len(record.logs)} of {len(record.advertisers)} logs"
    failed = ", ".join(f"{name} ({count:,})" for name, count in Counter(findings.violations).most_common())
    lines.append(f"FAIL: {failed}; {run}" if failed else f"PASS: every promise held; {run}")
    return "\n".join(lines)


def _pause_lines(record: Record) -> list[str]:
    stretches = pauses(record)
    lines = ["Longest pause in any advertiser's acknowledgements:"]
    for fault in record.faults:
        until = fault.recovered or record.ended
        longest = max((end - start for start, end in stretches if end > fault.began and start < until), default=0)
        lasted = f"lasted {(fault.ended - fault.began) / 1000:.1f} s" if fault.ended else "did not end"
        lines.append(f"  {clock(fault.began)[6:]} {longest / 1000:6.2f} s  {fault.what} ({lasted})")
    if not record.faults:
        worst: list[tuple[float, float]] = []
        for start, end in sorted(stretches, key=lambda pause: pause[0] - pause[1]):
            if len(worst) < 12 and (not worst or end - start > 500) and all(end < a or start > b for a, b in worst):
                worst.append((start, end))
        lines += [f"  {clock(start)[6:]} {(end - start) / 1000:6.2f} s" for start, end in sorted(worst)]
    return lines
