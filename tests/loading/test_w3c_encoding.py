"""A W3C log's user agents come out as they were sent, so that rules catch them."""

import pytest

HEAD = "#Fields: type advertiser campaign time cs(User-Agent)\n"
FLAGS = "--make-ids", "--map", "user_agent=cs(User-Agent)"


@pytest.mark.parametrize(
    ("separator", "written", "agent"),
    [
        ("\t", "Bad%20Bot%20(+http://b.example)", "Bad Bot (+http://b.example)"),
        ("\t", "Bad%2520Bot%2520%2522a%255Cb%2522%2520%7B100%25%7D", 'Bad Bot "a\\b" {100%}'),
        ("\t", "My%2520App/1.0%20Darwin/20", "My%20App/1.0 Darwin/20"),
        (" ", "Bad%2520Bot%2520(+http://b.example)", "Bad Bot (+http://b.example)"),
        (" ", "Bad%20Bot", "Bad Bot"),
        (" ", "Bad+Bot+(1.0;++http://b.example)", "Bad Bot (1.0; +http://b.example)"),
        (" ", '"Bad Bot+"', "Bad Bot+"),
    ],
)
def test_an_agent_is_decoded_and_keeps_its_made_id(read, separator, written, agent):
    log = HEAD + separator.join(["click", "a1", "c1", "1799064000000", written]) + "\n"
    (click,) = read(log, *FLAGS, name="access.log").events
    (as_written,) = read(log, *FLAGS, "--verbatim", name="access.log").events
    assert click["user_agent"] == agent and click["id"] == as_written["id"]


def test_an_id_that_is_joined_from_the_agent_has_it_as_written(read):
    flags = "--map", "id=campaign+cs(User-Agent)", *FLAGS[1:]
    (click,) = read(HEAD + "click a1 c1 1799064000000 Bad+Bot\n", *flags, name="access.log").events
    assert (click["id"], click["user_agent"]) == ("c1:Bad+Bot", "Bad Bot")


@pytest.mark.parametrize("between", [",%20", ",%2520", ",+", ",\\x20", "%2C%20"])
def test_forwarded_addresses_are_decoded(read, between):
    log = HEAD.replace("cs(User-Agent)", "ip") + f"click a1 c1 1799064000000 192.0.2.1{between}2001:db8::1\n"
    assert read(log, "--make-ids", name="access.log").events[0]["ip"] == "192.0.2.1,2001:db8::1"
