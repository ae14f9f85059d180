"""The operators' page keeps every digit of a custom rule's parameters."""

from playwright.sync_api import expect

from tests.dashboard.pages import QUICK, press
from tests.known_bugs.clusters import order
from tests.serving.reading import ok

LONG = 1234567890123456789
PLUGIN = """
import pyarrow.compute as pc
from kestrel.counting.custom import rule

@rule("placement", fields={"placement": str})
def placement(events, number):
    return pc.equal(events["placement"], str(number))
"""


def test_the_form_keeps_them_and_the_row_shows_a_change_in_the_last(start_cluster, visit, monkeypatch, tmp_path):
    (tmp_path / "placements.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "placements")
    cluster = start_cluster(*QUICK)
    order(cluster, rules={"block_servers": ["s1"], "custom": {"placement": {"number": LONG}}})
    page = visit(cluster, "/admin", token=cluster.admin_token)
    newest, dialog = page.locator("#replays tbody tr").first, page.get_by_role("dialog")
    expect(newest).to_contain_text(str(LONG))
    press(page, "New replay")
    box = dialog.get_by_label("Rules")
    box.fill(box.input_value().replace(str(LONG), str(LONG - 1)))
    press(dialog, "Stage the replay")
    expect(newest).to_contain_text(f'{LONG}}} → {{"number":{LONG - 1}}}')
    rules = ok(cluster.get("/v1/epochs/3"))["rules"]
    assert rules == {"block_servers": ["s1"], "custom": {"placement": {"number": LONG - 1}}}
