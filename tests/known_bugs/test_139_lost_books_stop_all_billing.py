"""With every copy of one file of the books lost, nobody in its partition can be billed."""

from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok


@known_bug("every reading of the books needs all their files")
def test_an_advertiser_with_nothing_in_a_lost_file_can_get_rates(start_cluster):
    cluster, prices = start_cluster(*QUICK), {f"campaign-{n}": {"cpc": "2"} for n in range(20_000)}
    ok(cluster.request("PUT", "/v1/advertisers/big/rates", {"currency": "USD", "campaigns": prices}))
    wait_until(lambda: all(any(cluster.node_dir(n).glob("files/0/*.books")) for n in range(3)), "three copies")
    cluster.stop()
    for copy in [*cluster.dir.glob("n*/files/0/*.books")]:
        copy.unlink()
    cluster.start()
    wait_until(lambda: ".books" in str(cluster.status()["problems"]), "status to name the file")
    reply = cluster.request("PUT", "/v1/advertisers/other/rates", {"currency": "USD", "cpc": "1"})
    require(reply.status == 200, f"its first rates get {reply.status}: {reply.body}")
