"""What `kestrel replay` shows before it asks."""

from kestrel.cli.epochs import print_preview


def test_an_order_without_a_replay_shows_its_money(capsys):
    total = {"impressions": 0, "clicks": -7, "money": {"USD": "-14.00"}}
    print_preview({"total": total, "advertisers_affected": 1, "advertisers": [], "rules": []}, {"replay_from": None})
    assert "-7 clicks, -14.00 USD; 1 advertiser affected" in capsys.readouterr().out
