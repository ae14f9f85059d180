"""Limits that still hold were cut from the manual."""

import re

from tests.known_bugs.documents import sentences
from tests.known_bugs.expecting import known_bug, require

LIMITS = [
    ("docs/client.md", "memory|without (a|one)", "crash", "los[est]"),
    ("docs/deploy.md", "cut.off", "secret"),
    ("docs/reading.md", "plugin|custom rule", "bug"),
    ("README.md", "resen[dt]", "`time`"),
]


@known_bug("the sentences went when the manual was shortened")
def test_the_manual_states_each_limit():
    lacking = [
        (page, *words)
        for page, *words in LIMITS
        if not any(all(re.search(word, each, re.IGNORECASE) for word in words) for each in sentences(page))
    ]
    require(not lacking, lacking)
