"""The manual keeps its limits, and none of the contradictions that it once had."""

import re

from tests.docs.pages import ROOT, examples
from tests.known_bugs.documents import says, sentences

CONTRADICTIONS = [
    (("README.md", "400,000 events/s on 3 cores"), ("docs/performance.md", "2.8 s")),
    (("docs/architecture.md", "until a common 50 ms tick, so"), ("docs/api.md", "or 100 ms in large")),
    (("docs/guarantees.md", "Light readers are not refused"), ("docs/limits.md", "1,024")),
    (("docs/lost-files.md", "Saving, live counting and closing go on."), ("docs/lost-files.md", "reads get 503")),
    (("docs/api.md", "Broken HTTP or JSON gets 400"), ("docs/counting.md", "rejects its")),
    (("docs/runbook.md", "invoices are right"), ("docs/runbook.md", "For the same causes")),
]


def test_no_known_pair_of_sentences_is_left():
    left = [pair for pair in CONTRADICTIONS if all(says(*each) for each in pair)]
    assert not left


LIMITS = [
    ("docs/client.md", "memory|without (a|one)", "crash", "los[est]"),
    ("docs/deploy.md", "cut.off", "secret"),
    ("docs/reading.md", "plugin|custom rule", "bug"),
    ("README.md", "resen[dt]", "`time`"),
]


def test_the_manual_states_each_limit():
    lacking = [
        (page, *words)
        for page, *words in LIMITS
        if not any(all(re.search(word, each, re.IGNORECASE) for word in words) for each in sentences(page))
    ]
    assert not lacking


def test_the_runbook_starts_machines_only_as_the_services_user():
    starts = re.findall(r".*kestrel machine.*", "".join(examples("docs/runbook.md", "sh")))
    assert starts and all("runuser -u kestrel --" in line for line in starts)


def test_each_alerts_entry_names_a_command():
    entries = re.findall(r"^### (\w+)\n(.*?)(?=^##)", (ROOT / "docs/runbook.md").read_text("utf-8"), re.M | re.S)
    assert entries
    assert not [alert for alert, text in entries if not re.search(r"`(kestrel|systemctl|journalctl) ", text)]
