"""What the API does for the operators' form: it refuses sure mistakes, and makes one epoch of a repeated order."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel.counting.definition import check
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs.editing import edit
from kestrel.errors import Invalid

MISTAKES = [
    ("block_publishers", "a.example, b.example"),
    ("block_publishers", "a.example b.example"),
    ("block_servers", "ad-1.eu.example;ad-2.eu.example;"),
    ("block_publishers", ""),
    ("block_users", "\N{NO-BREAK SPACE}"),
    ("block_user_agents", " "),
]


def edited(body, **in_force):
    """Lists this short need no store of files."""
    return edit(None, json.dumps(body).encode(), Epoch(1, Rules(**in_force)), []).epoch.rules


@pytest.mark.parametrize("member", ["rules", "add", "replace"])
@pytest.mark.parametrize(("rule", "value"), MISTAKES)
def test_a_new_mistake_is_refused(member, rule, value):
    with pytest.raises(Invalid, match=f"of {rule} (is blank|holds several names)"):
        edited({member: {rule: ["fine", value]}})


@pytest.mark.parametrize(("rule", "value"), MISTAKES)
def test_a_stored_mistake_still_loads_and_can_be_kept_or_removed(rule, value):
    stored = {rule: (value,)}
    check(Epoch(2, Rules(**stored)))
    for body in {"add": {rule: ["fine"]}}, {"rules": {rule: [value, "fine"]}}:
        assert getattr(edited(body, **stored), rule) == (value, "fine")
    assert edited({"remove": {rule: [value]}}, **stored) == Rules()


def test_names_may_have_commas_and_spaces():
    lists = {"block_publishers": ("Acme, Inc.", "shop.example, Ltd", "v1.2 3.4"), "block_user_agents": (" like Gecko",)}
    assert edited({"add": lists}) == Rules(**lists)


def test_copies_of_an_order_with_one_key_make_one_epoch(shared_cluster):
    def post(node, key="k1", user="u1", **headers):
        body = {"add": {"block_users": [user]}, "activate": False}
        return shared_cluster.post("/v1/epochs", body, node=node, headers={"Idempotency-Key": key, **headers}).json()

    with ThreadPoolExecutor(3) as pool:
        assert [*pool.map(post, range(3))] == [{"epoch": 2}] * 3
    assert shared_cluster.post("/v1/epochs/2/cancel").status == 200
    assert post(1, **{"If-Version": "0"}) == {"epoch": 2}
    assert [post(0, key="k2"), post(0, user="u2")] == [{"epoch": 3}, {"epoch": 4}]
