"""The repository's Markdown, split into prose and fenced examples."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
MANUAL = sorted((ROOT / "docs").glob("*.md"))
PAGES = [*sorted(ROOT.glob("*.md")), *MANUAL, *sorted((ROOT / "journal").rglob("*.md"))]

_FENCE = re.compile(r"^ *```(\w*)\n(.*?)^ *```", re.DOTALL | re.MULTILINE)


def examples(page: str | Path, *languages: str) -> list[str]:
    return [code for language, code in _FENCE.findall((ROOT / page).read_text("utf-8")) if language in languages]


def prose(page: Path) -> str:
    return _FENCE.sub("", page.read_text("utf-8"))


def name(page: Path) -> str:
    return str(page.relative_to(ROOT))
