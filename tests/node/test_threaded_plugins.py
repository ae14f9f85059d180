"""A plugin that keeps a pool of threads is tried like any other, although a fork inherits no thread."""

import pytest

from tests.backup import story
from tests.known_bugs.clusters import QUICK, order
from tests.node.test_failing_batches import audited_clicks, click, save
from tests.serving.reading import MINUTE, ok, this_minute

PLUGIN = """
import functools, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.custom import rule
from kestrel.counting.versions import version

POOL = ThreadPoolExecutor(1)
load = functools.cache(time.sleep)

def judge(users, bad):
    return list(POOL.map(lambda user: user == bad, users))

@rule("pooled", fields={"user": str})
def pooled(events, seconds):
    load(seconds)
    return judge(events["user"].to_pylist(), "bot")

@version(2)
class Pooled(AsLogged):
    def blocked(self, events):
        return super().blocked(events) | np.array(judge(events.text("user").to_arrow().to_pylist(), "crawler"))
"""


@pytest.mark.parametrize(
    ("definition", "custom", "expected"),
    [
        ({}, {"pooled": {"seconds": 0.5}}, (2, 1)),
        ({"definition": 2}, {}, (2, 1)),
        ({"definition": 2}, {"pooled": {"seconds": 0}}, (1, 2)),
    ],
)
def test_it_judges_all_events_also_after_workers_have_counted_with_it(
    start_cluster, tmp_path, monkeypatch, definition, custom, expected
):
    (tmp_path / "pooled.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "pooled")
    cluster, first = start_cluster(*QUICK), this_minute() - 60 * MINUTE
    minutes = [first, first + 20 * MINUTE, first + 40 * MINUTE]
    for cap, minute in enumerate(minutes, 10):
        rules = {"custom": custom, "max_clicks_per_user": cap}
        number = order(cluster, **definition, rules=rules, replay_from=story.days_ago(2))
        save(cluster, *(click(f"{user}{minute}", minute, user=user) for user in ("u", "bot", "crawler")))
        assert audited_clicks(cluster, minute) == expected
        assert ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"] == []
    assert audited_clicks(cluster, first) == expected
