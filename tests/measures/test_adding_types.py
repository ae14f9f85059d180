from kestrel.counting.epoch import Epoch
from tests.cluster import event, wait_until
from tests.measures.model import ADDED
from tests.measures.test_cluster import FIELDS, FLAGS, SUMS, VIEWS, User


def test_adding_a_type_succeeds_only_once_no_gateway_would_reject_it(start_cluster):
    cluster, command = start_cluster(), ("cluster", "set", "--add-type", "conversion")
    spare = cluster.add_node("--roles", "gateway")
    cluster.wait_healthy()
    cluster.pause(spare)
    url, cluster.gateways[spare] = cluster.gateways[spare], cluster.gateways[0]
    failed = cluster.cli(*command)
    assert failed.returncode and "n3 did not answer" in failed.stderr
    cluster.kill(spare)
    assert cluster.cli(*command).returncode == 0
    cluster.gateways[spare] = url
    cluster.restart(spare)
    cluster.wait_healthy()
    assert cluster.send([event("e1", type="conversion")], node=spare).status == 200


def test_the_first_types_and_views_count_right_although_each_order_loses_a_leader(start_cluster):
    user = User(cluster := start_cluster(*FLAGS))
    cluster.wait_healthy()
    cluster.kill(first := cluster.leader(0))
    wait_until(lambda: cluster.post("/v1/settings", {"add_types": ADDED}).json().get("unreached") == [], "the types")
    cluster.restart(first)
    cluster.wait_healthy()
    for node in range(3):
        user.send([user.start, user.now], node)

    cluster.wait_healthy()
    second = cluster.leader(0)
    reply = cluster.post("/v1/epochs", {"sums": FIELDS, "views": VIEWS, "replay_from": user.span[1]})
    assert reply.status == 202, reply.body
    cluster.kill(second)
    path = f"/v1/epochs/{reply.json()['epoch']}"
    wait_until(lambda: cluster.get(path).json().get("state") == "active", "the epoch", 150)
    user.epoch_of = lambda _: Epoch(2, sums=SUMS, views=VIEWS)
    with user.client:
        user.check()
        user.check("geo")
