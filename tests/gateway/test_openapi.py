"""/openapi.json against the routing table, and a running cluster against /openapi.json."""

import subprocess
import sys
from pathlib import Path

import schemathesis

from kestrel import times
from kestrel.gateway.openapi import OPERATIONS
from tests.cluster import event, wait_until

CHECKS = "status_code_conformance,content_type_conformance,response_schema_conformance,ignored_auth,unsupported_method"


def test_every_route_is_described_and_documented(shared_cluster):
    paths = shared_cluster.get("/openapi.json").json()["paths"]
    routes = {f"{method.upper()} {path}" for path, operations in paths.items() for method in operations}
    assert routes <= OPERATIONS.keys(), "describe each route in gateway/openapi.py, and list it in docs/api.md"
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    assert not [route for route in routes if f"`{route}`" not in manual]


def test_real_answers_have_the_described_shapes(start_cluster):
    """Generated requests mostly meet errors and empty ranges, so this walks through the answers that hold data."""
    cluster = start_cluster()
    schema = schemathesis.openapi.from_url(f"{cluster.gateways[0]}/openapi.json")

    def call(route, body=None, query=None, **path_parameters):
        method, path = route.split()
        operation = schema[path][method]
        content = {} if body is None else {"body": body, "media_type": "application/json"}
        case = operation.Case(query=query, path_parameters=path_parameters, **content)
        response = case.call(headers={"Authorization": f"Bearer {cluster.admin_token}"}, timeout=60)
        operation.validate_response(response)
        assert response.status_code in (200, 201, 202), response.text
        return response.json()

    start = times.now_ms() // 60_000 * 60_000 - 3_600_000
    period = {"advertiser": "a1", "from": start, "to": start + 600_000}
    receipt = call("POST /v1/events", [event("live"), event("late", time=start, publisher="p7")])["receipt"]
    wait_until(lambda: call("GET /v1/receipts/{receipt}", receipt=receipt)["saved"])
    for step in "minute", "hour":
        call("GET /v1/counts", query=period | {"to": start + 3_720_000, "step": step})
    call("PUT /v1/advertisers/{advertiser}/rates", {"currency": "USD", "cpm": "2500"}, advertiser="a1")
    invoice = call("POST /v1/invoices", period)["id"]
    call("GET /v1/invoices", query={"advertiser": "a1"})
    call("GET /v1/invoices/{id}", id=invoice)
    call("POST /v1/invoices/{id}/verify", id=invoice)
    call("POST /v1/audit", period)
    rules = {"block_publishers": ["p7"]}
    epoch = call("POST /v1/epochs", {"rules": rules, "replay_from": start, "activate": False})["epoch"]
    wait_until(lambda: call("GET /v1/epochs/{epoch}", epoch=epoch)["state"] == "staged")
    assert call("GET /v1/epochs/{epoch}/preview", epoch=epoch)["advertisers"]
    call("POST /v1/epochs/{epoch}/activate", epoch=epoch)
    call("GET /v1/views", query={"advertiser": "a1"})
    for path in "epochs", "epoch-notes", "files", "advertisers", "status", "token":
        call(f"GET /v1/{path}")


def test_generated_requests_get_the_described_answers(shared_cluster, tmp_path):
    """500 is not described, so a bug that a request can reach fails the status check."""
    command = [sys.executable, "-c", "from schemathesis.cli import schemathesis; schemathesis()", "run"]
    command += [f"{shared_cluster.gateways[0]}/openapi.json", "--checks", CHECKS, "--phases", "coverage,fuzzing"]
    command += ["--header", f"Authorization: Bearer {shared_cluster.admin_token}", "--request-timeout", "60"]
    command += ["--seed", "1", "--max-examples", "15", "--generation-database", "none"]
    command += ["--exclude-path-regex", "/stream$", "--suppress-health-check", "all"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
