"""The metrics, alert rules and dashboard, against Debian's Prometheus."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

import pytest

from support.processes import REPOSITORY_DIRECTORY, NodeLauncher, run_command
from support.tunnel import make_reply, make_syn
from support.waiting import wait_until

MONITORING_DIRECTORY = REPOSITORY_DIRECTORY / "packaging/monitoring"
RULES_PATH = MONITORING_DIRECTORY / "alerts.yml"


@pytest.fixture
def running_nodes(nodes):
    return [nodes.start_filter(), nodes.start_server()]


@pytest.fixture
def query_prometheus(running_nodes, tmp_path):
    """A function that evaluates PromQL on a Prometheus that scrapes `running_nodes`."""
    job = {"job_name": "syntick", "static_configs": [{"targets": [node.admin for node in running_nodes]}]}
    intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config_path, log_path = tmp_path / "prometheus.yml", tmp_path / "prometheus.log"
    config_path.write_text(
        json.dumps({"global": intervals, "rule_files": [str(RULES_PATH)], "scrape_configs": [job]})
    )
    command = [
        "prometheus",
        f"--config.file={config_path}",
        f"--storage.tsdb.path={tmp_path}/data",
        "--web.listen-address=127.0.0.1:0",
    ]
    with open(log_path, "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: "ready to receive web requests" in log_path.read_text(), "Prometheus")
            address = re.search(r'"Listening on" address=(\S+)', log_path.read_text())[1]
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

            def run_query(expression):
                query = urllib.parse.urlencode({"query": expression})
                with opener.open(f"http://{address}/api/v1/query?{query}") as response:
                    return json.load(response)["data"]["result"]

            yield run_query
        finally:
            process.kill()


def test_metrics_pass_promtool(running_nodes):
    for node in running_nodes:
        metrics = node.request_path("/metrics").body
        assert "syntick_packets_total" in metrics
        run_command("promtool", "check", "metrics", input=metrics)


def test_prometheus_answers_every_dashboard_query(running_nodes, query_prometheus, connect_tunnel):
    filter_tunnel, server_tunnel = map(connect_tunnel, running_nodes)
    syn_ack = filter_tunnel.exchange_packet(make_syn(NodeLauncher.SERVICES[0]))
    server_tunnel.exchange_packet(make_reply(syn_ack, b"hello"))
    wait_until(lambda: query_prometheus('sum(syntick_packets_total{outcome="syn_answered"}) == 1'), "the SYN")
    wait_until(lambda: query_prometheus("count(abs(syntick:clock_offset_seconds) < 5) == 2"), "both offsets")

    panels = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    assert panels
    for target in (target for panel in panels for target in panel["targets"]):
        expression = target["expr"].replace("$__rate_interval", "1m")
        wait_until(lambda: query_prometheus(expression), expression)
        assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= set(
            query_prometheus(expression)[0]["metric"]
        )


def make_series(instance, **changes):
    """Five minutes of a healthy node that is half way through a rotation, in 15 s steps."""
    series = {
        "up": ("up", "", "1x20"),
        "ready": ("syntick_ready", "", "1x20"),
        "clock": ("syntick_clock_unix_time_seconds", "", "1+15x20" if instance == "a" else "0+15x20"),
        "skew": ("syntick_clock_max_skew_seconds", "", "5x20"),
        "age": ("syntick_keyring_read_age_seconds", "", "1x20"),
        "active_key": ("syntick_key_info", f'fingerprint="{instance}",state="active"', "1x20"),
        "other_key": (
            "syntick_key_info",
            f'fingerprint="{"b" if instance == "a" else "a"}",state="staged"',
            "1x20",
        ),
        "answered": ("syntick_packets_total", 'outcome="syn_answered"', "0+15000x20"),
        "shed": ("syntick_packets_total", 'outcome="shed"', "0+15x20"),
        "completions": ("syntick_completions_total", 'result="valid"', "0+15000x20"),
    }
    return [
        {
            "series": f'{name}{{job="syntick",instance="{instance}",{labels}}}',
            "values": changes.get(key, values),
        }
        for key, (name, labels, values) in series.items()
    ]


@pytest.mark.parametrize(
    "changes, expected_alert",
    [
        ({}, None),
        ({"ready": "0x20"}, "SyntickNodeNotReady"),
        ({"up": "0x20"}, "SyntickNodeNotReady"),
        ({"clock": "4.5+15x20"}, "SyntickClockMarginLow"),
        ({"age": "0+15x20"}, "SyntickKeyringStale"),
        ({"other_key": "_x20"}, "SyntickKeyMismatch"),
        ({"shed": "0+1500x20"}, "SyntickShedding"),
        ({"answered": "0+150000000x20"}, "SyntickFlood"),
    ],
)
def test_each_fault_fires_its_own_alert(tmp_path, changes, expected_alert):
    samples = [{"labels": f'{{alertname="{expected_alert}"}}', "value": 1}] if expected_alert else []
    test = {
        "interval": "15s",
        "input_series": make_series("a") + make_series("b", **changes),
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": "5m",
                "exp_samples": samples,
            }
        ],
    }
    path = tmp_path / "test.yml"
    path.write_text(
        json.dumps({"rule_files": [str(RULES_PATH)], "evaluation_interval": "15s", "tests": [test]})
    )
    assert "SUCCESS" in run_command("promtool", "test", "rules", path).stdout


def test_every_alert_links_to_a_runbook_section():
    headings = re.findall(r"^## (.*)", (REPOSITORY_DIRECTORY / "docs/runbook.md").read_text(), re.MULTILINE)
    rules = RULES_PATH.read_text()
    anchors = re.findall(r"runbook\.md#(\S+)", rules)
    assert len(anchors) == rules.count("- alert:")
    assert set(anchors) <= {heading.lower().replace(" ", "-") for heading in headings}
