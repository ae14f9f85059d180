"""The manual's text, wherever its lines break."""

import re

from tests.docs.pages import ROOT


def _text(page):
    return " ".join((ROOT / page).read_text("utf-8").split())


def says(page, words):
    return words in _text(page)


def sentences(page):
    return re.split(r"(?<=\.) ", _text(page))
