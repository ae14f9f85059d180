"""Block lists as people type them, and as spreadsheets save them."""

import pytest

from kestrel.cli.listfile import read_list
from kestrel.errors import Invalid

AGENT = "Mozilla/5.0 (X11; Linux) (KHTML, like Gecko) FarmBot/2"
NAMES = ["prizes.example", "Acme, Inc."]


def read(tmp_path, name, text):
    """The file's name says which rule it is for."""
    (tmp_path / name).write_bytes(text.encode())
    return read_list(f"block_{name.partition('.')[0]}", tmp_path / name)


@pytest.mark.parametrize(
    ("name", "text", "values"),
    [
        ("publishers.txt", "prizes.example   # click farm\nAcme, Inc. # bots\n", NAMES),
        ("publishers.txt", "prizes.example\t#farm\rAcme, Inc. ; bots", NAMES),
        ("publishers.txt", "'prizes.example',\n“Acme, Inc.” // bots\n", NAMES),
        ("publishers.txt", "\ufeffprizes.example\u200b\n\ufeffAcme, Inc.\n", NAMES),
        (
            "publishers.txt",
            '"Channel #5" # TV\na.example/#top\n\'t Hoekje',
            ["Channel #5", "a.example/#top", "'t Hoekje"],
        ),
        ("publishers.csv", 'prizes.example,,\r\n"Acme, Inc.",,\r\n,,\r\n', NAMES),
        ("publishers.csv", "Blocked in May\n\nPublisher\nprizes.example\nAcme, Inc.\n", NAMES),
        ("publishers.csv", 'why,Publisher\n"a\nfarm",prizes.example\nbots,"Acme, Inc."\n', NAMES),
        ("publishers.csv", "sep=;\npublisher_id;why\nprizes.example;farm\nAcme, Inc.;\n", NAMES),
        ("publishers.txt", "publisher\twhy\nprizes.example\tfarm\nAcme, Inc.\n", NAMES),
        ("users.csv", '="0012"\n"say ""hi"""\n', ["0012", 'say "hi"']),
        ("user_agents.csv", f'user_agent\r\n"{AGENT}"\r\nplainbot\r\n', [AGENT, "plainbot"]),
        ("user_agents.csv", f"{AGENT}\n", [AGENT]),
        ("user_agents.csv", "ua,why\nHeadlessChrome,farm\n", ["HeadlessChrome"]),
        ("user_agents.csv", f'agent,clicks\n"{AGENT}",70\nbingbot,9\n', [AGENT, "bingbot"]),
        ("user_agents.csv", "FarmBot/2\nagent\nbingbot\n", ["FarmBot/2", "agent", "bingbot"]),
        ("user_agents.csv", "FarmBot/2,\nagent,\nbingbot,\n", ["FarmBot/2", "agent", "bingbot"]),
        ("user_agents.txt", "user_agent\nagent\nbingbot\n", ["agent", "bingbot"]),
        ("user_agents.txt", f"{AGENT}  # new\nbot;\na ; b", [AGENT, "bot;", "a ; b"]),
        ("ips.txt", '10.0.0.0/8 ; SBL1\n::1#me\n"10.0.0.1"', ["10.0.0.0/8", "::1", "10.0.0.1"]),
        ("users.txt", '="4711.0"\n1.5\n', ["4711.0", "1.5"]),
        ("ips.txt", "3405803785\n", ["203.0.113.9"]),
        ("ips.csv", "IP address,seen\n10.0.0.1,5\n", ["10.0.0.1"]),
    ],
)
def test_a_list_is_read_as_it_was_meant(tmp_path, name, text, values):
    assert read(tmp_path, name, text) == values


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("publishers.txt", "p1\nChannel #5", "line 2: 'Channel #5' may or may not have a comment"),
        ("publishers.txt", "prizes.example# farm", "may or may not have a comment"),
        ("publishers.txt", "p1,p2", "several columns"),
        ("publishers.txt", "p1, p2, p3", "several columns"),
        ("publishers.txt", '"p1","farm"', "several columns"),
        ("publishers.txt", '"p1', "no closing quote"),
        ("publishers.csv", "prizes.example, farm", "several columns"),
        ("publishers.csv", "publisher,why\nAcme, Inc.,bots", "line 2: it has more cells than the heading"),
        ("publishers.csv", "publisher,publisher id\na,1", "several columns could be"),
        ("user_agents.csv", "FarmBot/2,click farm", "several columns"),
        ("user_agents.csv", "Browser\nHeadlessChrome\n", "line 1: 'Browser' may be a heading"),
        ("user_agents.csv", "adbeat\nagent\nbingbot\n", "line 1: 'adbeat' may be a heading"),
        ("user_agents.txt", "ua\nHeadlessChrome\n", "line 1: 'ua' may be a heading"),
        ("user_agents.csv", "agent,farm\nbingbot,crawler\n", "line 1: 'agent' may be a heading or an entry"),
        ("user_agents.txt", "agent\t70\nbingbot\t9\n", "line 1: 'agent' may be a heading or an entry"),
        ("users.csv", "1.23457E+17", "rounded"),
        ("publishers.csv", "publisher,reason\n4711.0,farm\n,unknown\n", "4711.0, a number that a spreadsheet"),
        ("servers.csv", "server;why\n4.711,00;farm\n", "respelled"),
    ],
)
def test_a_line_that_could_be_read_in_two_ways_is_refused(tmp_path, name, text, cause):
    with pytest.raises(Invalid, match=cause):
        read(tmp_path, name, text)


def test_a_domain_with_words_after_it_gets_a_warning(tmp_path, capsys):
    assert read(tmp_path, "publishers.txt", "prizes.example (farm)\nDaily News") == [
        "prizes.example (farm)",
        "Daily News",
    ]
    assert "1 like 'prizes.example (farm)'" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("text", "values"),
    [
        (
            'publisher,reason\n"#1 Deals",farm\n# it\'s a "note\n#old.example,farm\nb.example,farm\n',
            ["#1 Deals", "b.example"],
        ),
        ('ticket,publisher\n"#1042",a.example\n# by mail, twice\n', ["a.example"]),
        ('"reason", "publisher"\n"farm", "a, b"\n', ["a, b"]),
        (
            'publisher,reason\n="00731",x\n"=""00732""",x\n“a”,x\n\'b\',x\n"\'c\'",x\n',
            ["00731", "00732", "a", "“a”", "b", "'b'", "'c'"],
        ),
        ('reason,publisher\n"two\n#lines",Channel #5\n', ["Channel #5"]),
        ("publisher,clicks\n'-a,1\n\"'=b,c\",2\n't Hoekje,3\n", ["'-a", "-a", "'=b,c", "=b,c", "'t Hoekje"]),
        ("publisher\n'@a\n", ["'@a", "@a"]),
    ],
)
def test_quotes_and_guards_mean_in_a_table_what_they_do_in_a_list(tmp_path, text, values):
    assert read(tmp_path, "publishers.csv", text) == values


@pytest.mark.parametrize("row", ["#1042,a.example", "mail,a.example # farm"])
def test_a_row_that_may_hold_a_comment_is_an_error(tmp_path, row):
    with pytest.raises(Invalid, match=r"line 3: .*comment"):
        read(tmp_path, "publishers.csv", f"ticket,publisher\n7,b.example\n{row}\n")


def test_a_full_row_that_begins_with_a_hash_is_not_taken_for_a_comment(tmp_path):
    with pytest.raises(Invalid, match=r"line 2: .*comment"):
        read(tmp_path, "publishers.csv", "publisher,clicks\n#1 Deals,7\n")
