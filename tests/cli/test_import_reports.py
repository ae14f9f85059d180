"""What a running cluster makes of input that used to be miscounted in silence."""

import json

from kestrel import times
from tests.cluster import event


def test_saved_less_duplicates_is_what_counts_under_the_clusters_own_window(start_cluster, tmp_path):
    cluster = start_cluster("--dedup-window", "20m")
    start = times.now_ms() // 60_000 * 60_000 - 7_200_000
    events = [event("same", time=start + minute * 60_000) for minute in (0, 15, 60)]
    events += [event("too old", time=10**12)] * 2
    lines = "".join(json.dumps(each) + "\n" for each in events)

    def load(*flags):
        summary = json.loads(cluster.cli("import", "-", "--json", *flags, input=lines, cwd=tmp_path).stdout)
        answer = cluster.get(f"/v1/counts?advertiser=a1&from={start}&to={start + 3_660_000}&step=total").json()
        return summary["saved"], summary["duplicates"], answer["windows"][0]["campaigns"]["c1"]["impressions"]

    assert load() == (3, 1, 2)
    assert [load("--make-ids", "--source=s") for _ in range(2)] == [(3, 0, 5), (3, 3, 5)]


def test_every_endpoint_refuses_an_unknown_query_parameter(shared_cluster):
    routes = shared_cluster.get("/openapi.json").json()["paths"]
    for path, operations in routes.items():
        for method in map(str.upper, operations):
            answer = shared_cluster.request(method, path.replace("{", "").replace("}", "") + "?user_id=u1")
            assert answer.status == 422 and "'user_id' is unknown" in answer.json()["detail"], path
