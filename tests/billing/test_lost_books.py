"""A lost file of the books stops only the advertisers that it may hold."""

from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks
from tests.serving.reading import MINUTE, ok, save


def lose_the_books_of_big(cluster):
    """Returns the advice that status gives, and the file."""
    prices = {f"campaign-{n}": {"cpc": "2"} for n in range(20_000)}
    ok(cluster.request("PUT", "/v1/advertisers/big/rates", {"currency": "USD", "campaigns": prices}))

    def copies():
        return [*cluster.dir.glob("n*/files/0/*.books")]

    # Filing runs at each minute's end, and the advertiser's own file is the only large one.
    wait_until(lambda: sum(copy.stat().st_size > 10_000 for copy in copies()) == 3, "three copies")
    cluster.stop()
    for copy in copies():
        if copy.stat().st_size > 10_000:
            lost = copy, copy.read_bytes()
            copy.unlink()
    cluster.start()
    advice = wait_until(
        lambda: [str(each) for each in cluster.status()["problems"] if "given up" in str(each)], "status"
    )
    return " ".join(advice), lost


def test_a_newer_advertiser_is_billed_and_the_files_own_gets_no_wrong_answer(start_cluster):
    cluster, minute = start_cluster(*QUICK), story.days_ago(2)
    save(cluster, clicks(7, minute))
    advice, (path, content) = lose_the_books_of_big(cluster)
    assert "backup" in advice and "accept-loss" not in advice
    ok(
        cluster.request(
            "PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1", "campaigns": {"x": {"cpc": "3"}}}
        )
    )
    period = {"from": minute, "to": minute + MINUTE}
    invoice = ok(cluster.post("/v1/invoices", {"advertiser": "a1", **period}))
    assert invoice["total"] == "7.00" and ok(cluster.get(f"/v1/invoices/{invoice['id']}"))["total"] == "7.00"
    assert cluster.post("/v1/invoices", {"advertiser": "big", **period}).status == 503

    def spend():
        answer = ok(cluster.get("/v1/spend"))
        return sorted(each["advertiser"] for each in answer["advertisers"]), answer["unknown"]

    assert spend() == (["a1"], ["big"])
    path.write_bytes(content)
    wait_until(lambda: spend() == (["a1", "big"], []), "the file to be found", 120)
