"""The alert rules, the Grafana board and the operators' pages, against promtool and a running cluster."""

import json
import re
import subprocess
from pathlib import Path

import yaml

from kestrel import limits
from kestrel.cluster.layouts import Layout
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.collect.figures import Figures
from kestrel.gateway.gauges import from_report
from tests.cluster import event
from tests.docs.pages import MANUAL, prose

ROOT = Path(__file__).parents[2]
ALERTS = ROOT / "monitoring" / "alerts.yml"
RULES = {rule["alert"]: rule for group in yaml.safe_load(ALERTS.read_text())["groups"] for rule in group["rules"]}
PANELS = json.loads((ROOT / "monitoring" / "grafana.json").read_text())["panels"]
QUERIES = [re.sub(r"\$__\w+", "1m", target["expr"]) for panel in PANELS for target in panel.get("targets", ())]

HEALTHY = {
    "kestrel_partitions": "1x70",
    'kestrel_partition_needs_stripe{partition="0",stripe="1024",instance="n1"}': "1x70",
    'up{job="kestrel",instance="n1"}': "1x70",
    'kestrel_replica_leading{partition="0"}': "1x70",
    **{f'kestrel_replica_caught_up{{partition="0",instance="n{n}"}}': "1x70" for n in range(3)},
    **{f'kestrel_replica_caught_up{{partition="0",stripe="1024",instance="n{n}"}}': "1x70" for n in range(3)},
    'kestrel_partition_freshness_seconds{partition="0",stripe="1024"}': "0.1x70",
    'kestrel_ingest_events_total{outcome="saved"}': "0+60000x70",
    'kestrel_ingest_acknowledge_seconds_bucket{le="+Inf"}': "0+100x70",
    "kestrel_node_disk_size_bytes": "1000x70",
}
# For each alert: a series, its values each minute when all is well, and its values when the alert must fire.
TRIGGERS = {
    "KestrelPathsDiffer": ("kestrel_path_differences_total", "0x70", "0x60 1x10"),
    "KestrelCountsDiffer": ('kestrel_spot_checks_total{outcome="different"}', "0x70", "0x60 1x10"),
    "KestrelMetadataStoreUnusable": ("kestrel_metadata_usable", "1x70", "0x70"),
    "KestrelMetadataMemberDown": ("kestrel_metadata_silent_members", "0x70", "1x70"),
    "KestrelFilesUnreadable": ('kestrel_partition_unreadable_files{partition="0"}', "0x70", "2x70"),
    "KestrelPartitionWithoutLeader": ('kestrel_replica_leading{partition="0"}', "1x70", "0x70"),
    "KestrelStripeWithoutLeader": ('kestrel_replica_leading{partition="0",stripe="1024"}', "1x70", "0x70"),
    "KestrelCountsStale": ('kestrel_partition_freshness_seconds{partition="0"}', "0.1x70", "4x70"),
    "KestrelClosingBehind": ('kestrel_partition_closing_lag_seconds{partition="0"}', "5x70", "200x70"),
    "KestrelArchivingBehind": ('kestrel_partition_unarchived_bytes{partition="0"}', "1e8x70", "1e9x70"),
    "KestrelReplicaMissing": ('kestrel_replica_caught_up{partition="0",instance="n2"}', "1x70", "1x10 stale"),
    "KestrelCopiesMissing": ('kestrel_partition_missing_copies{partition="0"}', "0x65 3x5", "3x70"),
    "KestrelRefusingEvents": ('kestrel_ingest_events_total{outcome="refused"}', "0+10x70", "0+6000x70"),
    "KestrelRejectingEvents": ('kestrel_ingest_events_total{outcome="rejected"}', "0+10x70", "0+6000x70"),
    "KestrelAcknowledgementsSlow": ('kestrel_ingest_acknowledge_seconds_bucket{le="1"}', "0+100x70", "0+50x70"),
    "KestrelNodeDown": ('up{job="kestrel"}', "1x70", "0x70"),
    "KestrelNodeNotReady": ("kestrel_node_ready", "1x70", "0x70"),
    "KestrelMachineSlow": ("kestrel_node_slow", "0x68 1x2", "1x70"),
    "KestrelLeadersChanging": ('kestrel_replica_term{partition="0"}', "2x65 4x5", "2+2x70"),
    "KestrelDiskFilling": ("kestrel_node_disk_free_bytes", "500x70", "50x70"),
    "KestrelCertificateExpiring": ("kestrel_certificate_expiry_timestamp_seconds", "2e6x70", "1e6x70"),
    "KestrelInvoicesHeld": ("kestrel_invoices_held", "0x70", "1x70"),
    "KestrelTrafficUninvoiced": ("kestrel_uninvoiced_advertisers", "0x70", "2x70"),
    "KestrelUploadsWaiting": ('kestrel_partition_upload_lag_seconds{partition="0"}', "100x70", "0+60x70"),
    "KestrelReplayStarved": ("kestrel_background_budget_bytes_per_second", "9x60 0x10", "0x70"),
    "KestrelUpgradeUnfinished": ("kestrel_upgrade_unfinished", "0x40 1x30", "1x70"),
    "KestrelAlarmRaised": ('kestrel_replica_alarms{partition="0"}', "0x70", "1x70"),
    "KestrelInternalErrors": ('kestrel_http_problems_total{status="500"}', "0x70", "0x60 1x10"),
}


def promtool(*arguments, text=None):
    result = subprocess.run(["promtool", *map(str, arguments)], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_alert_fires_on_its_trouble_and_on_no_other(tmp_path):
    assert {*TRIGGERS, "KestrelClusterDown"} == RULES.keys()
    healthy = HEALTHY | {series: well for series, well, _ in TRIGGERS.values()}
    healthy['kestrel_ingest_acknowledge_seconds_bucket{le="3"}'] = "0+100x70"

    def case(changes, firing):
        expected = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in firing]
        query = 'count by (alertname) (ALERTS{alertstate="firing"})'
        return {
            "input_series": [{"series": series, "values": values} for series, values in (healthy | changes).items()],
            "promql_expr_test": [{"expr": query, "eval_time": "70m", "exp_samples": expected}],
            "interval": "1m",
        }

    cases = [case({}, [])] + [case({series: ill}, [name]) for name, (series, _, ill) in TRIGGERS.items()]
    no_replica_left = {TRIGGERS["KestrelStripeWithoutLeader"][0]: "1x10 stale"}
    cases.append(case(no_replica_left, ["KestrelStripeWithoutLeader"]))
    cases.append(case(no_replica_left | {name: "1x10 stale" for name in healthy if "needs_stripe" in name}, []))
    events = 'kestrel_ingest_events_total{{outcome="{}"}}'.format
    during_an_import = {events("saved"): "0+6e7x70", events("rejected"): "0+6000x70"}
    cases.append(case(during_an_import, ["KestrelRejectingEvents"]))
    for values, others in ("0x70", ["KestrelNodeDown"]), ("1x10 stale", []):
        cases.append(
            case({name: values for name in healthy if name.startswith("up{")}, ["KestrelClusterDown", *others])
        )
        cases[-1]["promql_expr_test"][0]["expr"] = 'group by (alertname) (ALERTS{alertstate="firing"})'
    (tmp_path / "cases.yml").write_text(yaml.safe_dump({"rule_files": [str(ALERTS)], "tests": cases}))
    promtool("check", "config", ROOT / "monitoring" / "prometheus.yml")
    promtool("test", "rules", tmp_path / "cases.yml")


def test_a_partitions_leader_names_the_stripes_that_it_needs():
    report = NodeReport(partitions=(PartitionReport(partition=0, leading=True),))
    layout = Layout(stripes=(2048,), planned=(3072,), retiring=((1024,),))
    (family,) = (each for each in from_report(report, {0: layout}) if each.name == "kestrel_partition_needs_stripe")
    assert [each.labels for each in family.samples] == [{"partition": "0", "stripe": log} for log in ("1024", "2048")]


def test_the_boards_queries_are_valid(tmp_path):
    rules = [{"record": f"panel_{number}", "expr": query} for number, query in enumerate(QUERIES)]
    (tmp_path / "board.yml").write_text(yaml.safe_dump({"groups": [{"name": "board", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "board.yml")


def test_a_node_serves_every_metric_in_use_and_names_no_advertiser(shared_cluster):
    shared_cluster.send([event("e1", "acme-4711"), event("e2", type="acme-4711"), event("e3", time=1_767_225_600)])
    shared_cluster.get("/v1/advertisers/acme-4711/rates")
    text = shared_cluster.get("/metrics", token="").body.decode()
    promtool("check", "metrics", text=text)
    assert "acme" not in text
    for sample in 'events_total{outcome="saved"}', 'rejections_total{reason="type"}', 'rejections_total{reason="time"}':
        assert f"kestrel_ingest_{sample} 1.0" in text
    served = set(re.findall(r"# TYPE (\w+)", text))
    used = re.findall(r"\b(?:kestrel|process)_\w+", " ".join(QUERIES + [rule["expr"] for rule in RULES.values()]))
    assert {name.removesuffix("_bucket") for name in used} <= served
    manual = "".join(map(prose, MANUAL))
    of_collectors = set(re.findall(r"# TYPE (\w+)", Figures(1).text().decode()))
    assert set(re.findall(r"`(kestrel_\w+[a-z])`", manual)) <= served | of_collectors


def test_the_runbook_has_an_entry_for_each_alert():
    assert set(re.findall(r"^### (\w+)$", (ROOT / "docs" / "runbook.md").read_text(), re.M)) == RULES.keys()


def test_the_page_on_limits_states_every_limit():
    units = {"": 1, "s": 1, "KiB": limits.KIB, "MiB": limits.MIB}
    rows = re.findall(r"\| ([\d,.]+) ?(\w*) \|.*\| `([A-Z_]+)` \|", (ROOT / "docs" / "limits.md").read_text())
    stated = {
        name: float(number.replace(",", "")) * units[unit] * (1000 if name.endswith("_MS") else 1)
        for number, unit, name in rows
    }
    assert stated == {name: value for name, value in vars(limits).items() if name.isupper() and name[1:] != "IB"}
