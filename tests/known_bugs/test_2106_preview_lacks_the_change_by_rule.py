"""Bug 2106: for replayed minutes, a preview gives what each whole rule catches, and not what its change does."""

from tests.cluster import event
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save, this_minute


@known_bug("counts don't record which rule caught an event")
def test_an_added_entry_can_be_told_from_the_rest_of_its_list(start_cluster):
    """The list caught five events already, and the entry adds two. Either figure would tell."""
    cluster, old = start_cluster("--partitions", "1"), this_minute() - 600 * MINUTE
    save(cluster, [event(f"e{n}", time=old, publisher="known" if n < 5 else "added") for n in range(7)])
    order(cluster, rules={"block_publishers": ["known"]}, replay_from=old)
    staged = order(cluster, "staged", rules={"block_publishers": ["known", "added"]}, replay_from=old, activate=False)
    preview = ok(cluster.get(f"/v1/epochs/{staged}/preview", timeout=120))
    assert preview["total"]["impressions"] == -2
    (rule,) = preview["rules"]
    figures = {each["impressions"] for each in rule.values() if isinstance(each, dict)}
    require(figures & {2, 5}, f"the rule is shown as {rule}")
