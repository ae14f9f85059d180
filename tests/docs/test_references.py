"""Whatever the pages point at exists: files, headings, tests, commands and their flags."""

import re
import shlex

import pytest

from kestrel.cli.main import COMMANDS, build_parser
from tests.docs.pages import MANUAL, PAGES, ROOT, examples, name, prose

README = ROOT / "README.md"


def links(page):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page))


def anchors(page):
    headings = re.findall(r"^#+ (.+)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=name)
def test_links_resolve(page):
    broken = []
    for link in links(page):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(link)
    assert not broken


def test_the_readme_leads_to_every_page():
    assert set(map(name, MANUAL)) <= set(links(README))


@pytest.mark.parametrize("page", [README, *MANUAL], ids=name)
def test_named_files_and_tests_exist(page):
    folders = "src|tests|docs|checks|benchmarks|examples|scripts|deploy|monitoring"
    for path, test in re.findall(rf"`(?:python |pytest )?((?:{folders})/[\w./-]*)(?:::(\w+))?", prose(page)):
        assert (ROOT / path).exists()
        assert not test or f"def {test}(" in (ROOT / path).read_text("utf-8"), f"{path} has no {test}"


@pytest.mark.parametrize("page", [README, *MANUAL], ids=name)
def test_commands_in_examples_are_well_formed(page):
    """Also those that can't run here, as they need a user's files or several machines."""
    code = "".join(examples(page, "sh", "")).replace("\\\n", "")
    for command in re.findall(rf"^ *kestrel ((?:{'|'.join(COMMANDS)})\b[^|&<>#\n]*)", code, re.MULTILINE):
        arguments = shlex.split(command)
        build_parser(arguments[0]).parse_args(arguments)
