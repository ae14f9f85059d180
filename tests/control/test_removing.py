"""`kestrel cluster remove` goes on if an answer is lost."""

from kestrel.cli.main import main
from tests.cluster import wait_until
from tests.gateway.test_lost_answers import lose_answer  # noqa: F401


def test_a_removal_whose_answer_was_lost_succeeds(start_cluster, lose_answer):  # noqa: F811
    cluster = start_cluster("--partitions", "1")
    spares = [cluster.add_node("--roles", "gateway") for _ in range(2)]
    names = {f"n{number}" for number in spares}

    def listed(*states):
        return {node["name"] for node in cluster.status()["nodes"] if not states or node["state"] in states} & names

    wait_until(lambda: listed("up") == names, "the nodes to join")
    cluster.kill(*spares)
    wait_until(lambda: listed("down", "gone") == names, "the nodes to be missed")
    lose_answer(lambda: None)
    assert main(["cluster", "remove", *names, "--dir", str(cluster.dir)]) == 0
    wait_until(lambda: not listed(), "both to go")
