"""The metrics, alert rules and dashboard, against Debian's Prometheus."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

import pytest

from harness.admin import request_path
from harness.host import REPOSITORY_ROOT
from support.processes import SYNTICK, NodeLauncher, run_command
from support.tunnel import make_reply, make_syn
from support.waiting import wait_until
from support.watch import WatchProcess

MONITORING_DIRECTORY = REPOSITORY_ROOT / "packaging/monitoring"
RULES_PATH = MONITORING_DIRECTORY / "alerts.yml"


@pytest.fixture
def running_nodes(fleet):
    return [fleet.nodes["filter1"], fleet.nodes["server1"]]


@pytest.fixture
def watch_endpoint(fleet, tmp_path):
    fleet.commands = {"insert_command": "true", "remove_command": "true"}
    fleet.write_inventory()
    command = [SYNTICK, "watch", *fleet.get_flags(), "--admin-listen", "127.0.0.1:0"]
    with WatchProcess(command, tmp_path) as watch:
        yield watch.wait_for_event("watching")["admin"]


@pytest.fixture
def query_prometheus(running_nodes, watch_endpoint, tmp_path):
    """A function that evaluates PromQL on a Prometheus that scrapes `running_nodes` and `syntick watch`."""
    targets = {"syntick": [node.admin for node in running_nodes], "syntick-watch": [watch_endpoint]}
    jobs = [{"job_name": name, "static_configs": [{"targets": targets[name]}]} for name in targets]
    intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config_path, log_path = tmp_path / "prometheus.yml", tmp_path / "prometheus.log"
    config_path.write_text(
        json.dumps({"global": intervals, "rule_files": [str(RULES_PATH)], "scrape_configs": jobs})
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
            # Another goroutine logs the address, sometimes later.
            wait_until(lambda: '"Listening on"' in log_path.read_text(), "Prometheus's address")
            address = re.search(r'"Listening on" address=(\S+)', log_path.read_text())[1]
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

            def run_query(expression):
                query = urllib.parse.urlencode({"query": expression})
                with opener.open(f"http://{address}/api/v1/query?{query}") as response:
                    return json.load(response)["data"]["result"]

            yield run_query
        finally:
            process.kill()


def test_metrics_pass_promtool_and_include_those_of_the_rules(running_nodes, watch_endpoint):
    pages = [request_path(endpoint, "/metrics").body
             for endpoint in (*(node.admin for node in running_nodes), watch_endpoint)]
    for page in pages:
        run_command("promtool", "check", "metrics", input=page)
    names = set(re.findall(r"^# TYPE (\w+)", "".join(pages), re.MULTILINE))
    kernel_names = {"syntick_xdp_active"}
    assert set(re.findall(r"syntick_\w+", RULES_PATH.read_text())) - names == kernel_names


def test_prometheus_answers_every_dashboard_query(running_nodes, query_prometheus, connect_tunnel):
    filter_tunnel, server_tunnel = map(connect_tunnel, running_nodes)
    syn_ack = filter_tunnel.exchange_packet(make_syn(NodeLauncher.SERVICES[0]))
    server_tunnel.exchange_packet(make_reply(syn_ack, b"hello"))
    wait_until(lambda: query_prometheus('sum(syntick_packets_total{outcome="syn_answered"}) == 1'), "the SYN")
    wait_until(lambda: query_prometheus("count(abs(syntick:clock_offset_seconds) < 5) == 2"), "both offsets")

    reset = bytes(make_reply(syn_ack, flags="R"))

    def send_reset_flood():
        for _ in range(10):
            filter_tunnel.send_packets(*[reset] * 100)
        return running_nodes[0].get_status()["floods"]

    wait_until(send_reset_flood, "a flood")
    wait_until(lambda: query_prometheus('ALERTS{alertname="SyntickFlood",kind="rst"}'), "the flood's alert")

    panels = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    assert panels
    for target in (target for panel in panels for target in panel["targets"]):
        expression = target["expr"].replace("$__rate_interval", "1m")
        wait_until(lambda: query_prometheus(expression), expression)
        assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= set(
            query_prometheus(expression)[0]["metric"]
        )


def make_counter(rate, pulse_rate=0, pulse_start_s=125):
    """Five minutes of a counter in 15 s steps, with a 30 s pulse."""
    return [rate * time_s + pulse_rate * min(max(time_s - pulse_start_s, 0), 30)
            for time_s in range(0, 301, 15)]


def make_series(role, **changes):
    """Five minutes of a healthy node that is half way through a rotation, in 15 s steps."""
    is_filter = role == "filter"
    other_role = "server" if is_filter else "filter"
    series = {
        "up": ("up", "", [1] * 21),
        "info": ("syntick_build_info", f'role="{role}"', [1] * 21),
        "ready": ("syntick_ready", "", [1] * 21),
        "reload_failed": ("syntick_reload_failed", "", [0] * 21),
        "xdp": ("syntick_xdp_active", "", [] if is_filter else [1] * 21),
        "directory": ("syntick_directory_problems", "", [] if is_filter else [0] * 21),
        "clock": ("syntick_clock_unix_time_seconds", "", [time_s + is_filter for time_s in make_counter(1)]),
        "skew": ("syntick_clock_max_skew_seconds", "", [5] * 21),
        "age": ("syntick_keyring_read_age_seconds", "", [1] * 21),
        "active_key": ("syntick_key_info", f'fingerprint="{role}",state="active"', [1] * 21),
        "other_key": ("syntick_key_info", f'fingerprint="{other_role}",state="staged"', [1] * 21),
        "answered": ("syntick_packets_total", 'outcome="syn_answered"', make_counter(30_000 * is_filter)),
        "shed": ("syntick_packets_total", 'outcome="shed"', make_counter(is_filter)),
        "limited": ("syntick_packets_total", 'outcome="source_limited"', make_counter(5 * is_filter)),
        "completions": ("syntick_completions_total", 'result="valid"', make_counter(30_000)),
        "probes": ("syntick_probe_packets_total", "", make_counter(120)),
        "opened": ("syntick_connections_opened_total", "", make_counter(30_000) if role == "server" else []),
        "peak": ("syntick_flood_peak_rate", 'kind="rst",service="192.0.2.1:443"', []),
    }
    return [
        {"series": f'{name}{{job="syntick",instance="{role}",{labels}}}', "values": changes.get(key, values)}
        for key, (name, labels, values) in series.items() if changes.get(key, values)
    ]


def make_watch_series(**changes):
    """The same for `syntick watch`, whose second filter the operator has removed."""
    series = {
        "poll": ("last_poll_timestamp_seconds", "", make_counter(1)),
        "cut_off": ("cut_off", "", [0] * 21),
        "available": ("probes_available", "", [1] * 21),
        "commands": ("route_commands_failing", "", [0] * 21),
        "failing": ("probes_failing", "", [0] * 21),
        "node_failing": ("node_failing", 'node="server1",role="server"', [0] * 21),
        "removed": ("filter_route", 'node="filter2",state="removed"', [1] * 21),
        **{state: ("filter_route", f'node="filter1",state="{state}"', [int(state == "in_path")] * 21)
           for state in ("in_path", "ejected", "absent")},
    }
    return [{"series": f'syntick_watch_{name}{{job="syntick-watch",{labels}}}',
             "values": changes.get(key, values)}
            for key, (name, labels, values) in series.items() if changes.get(key, values)]


def run_rule_test(tmp_path, filter_changes, server_changes, interval_s=15, watch_changes=None, **checks):
    """Run promtool's `checks` on one filter, one server and `watch`, which are scraped every `interval_s`."""
    input_series = (make_series("filter", **filter_changes) + make_series("server", **server_changes)
                    + make_watch_series(**watch_changes or {}))
    for series in input_series:
        series["values"] = " ".join(map(str, series["values"][::interval_s // 15]))
    interval = f"{interval_s}s"
    test = {"interval": interval, "input_series": input_series, **checks}
    path = tmp_path / "test.yml"
    path.write_text(
        json.dumps({"rule_files": [str(RULES_PATH)], "evaluation_interval": interval, "tests": [test]}))
    assert "SUCCESS" in run_command("promtool", "test", "rules", path).stdout


def make_alert_check(alert_name, node_name=""):
    """Check that only this alert has fired, or none if `alert_name` is None."""
    labels = f'alertname="{alert_name}"' + (f',node="{node_name}"' if node_name else "")
    return {"expr": 'count by (alertname, node) (max_over_time(ALERTS{alertstate="firing"}[5m]))',
            "eval_time": "5m", "exp_samples": [{"labels": f"{{{labels}}}", "value": 1}] if alert_name else []}


PULSE_PEAK = ["_"] * 9 + [9000] * 12


@pytest.mark.parametrize("interval_s", [15, 60])
@pytest.mark.parametrize("filter_changes, server_changes, expected_alert", [
    ({}, {}, None),
    ({key: make_counter(30_000, 300_000) for key in ("answered", "completions")},
     {key: make_counter(30_000, 300_000) for key in ("completions", "opened")}, None),
    ({"answered": make_counter(0), "shed": make_counter(0), "completions": make_counter(0)},
     {"completions": make_counter(0)}, None),
    ({"completions": make_counter(60 + 10)}, {key: make_counter(10) for key in ("completions", "opened")},
     None),
    ({"completions": make_counter(60 + 10)}, {key: make_counter(0) for key in ("completions", "opened")},
     "SyntickConnectionsFailing"),
    ({"probes": []}, {"completions": make_counter(0), "opened": make_counter(0)},
     "SyntickConnectionsFailing"),
    ({}, {"ready": [0] * 21}, "SyntickNodeNotReady"),
    ({}, {"up": [0] * 21}, "SyntickNodeNotReady"),
    ({}, {"clock": [4.5 + 15 * step for step in range(21)]}, "SyntickClockMarginLow"),
    ({}, {"age": make_counter(1)}, "SyntickKeyringStale"),
    ({}, {"other_key": []}, "SyntickKeyMismatch"),
    ({}, {"directory": [1] * 21}, "SyntickPeerMissing"),
    ({}, {"reload_failed": [1] * 21}, "SyntickReloadFailed"),
    ({}, {"xdp": [0] * 21}, "SyntickServerXdpInactive"),
    ({"shed": make_counter(1, 10_000)}, {}, "SyntickShedding"),
    ({"limited": make_counter(5, 10_000)}, {}, "SyntickSourcesRefused"),
    ({"directory": [1] * 21}, {}, "SyntickPeerMissing"),
    ({"answered": make_counter(30_000, 10_000_000)}, {}, "SyntickFlood"),
    ({"answered": make_counter(500_000)}, {}, "SyntickFlood"),
    ({}, {"peak": PULSE_PEAK}, "SyntickFlood"),
    ({}, {"opened": make_counter(100)}, "SyntickConnectionsFailing"),
    ({}, {"completions": make_counter(0), "opened": make_counter(0)}, "SyntickConnectionsFailing"),
    ({}, {"completions": [], "opened": []}, "SyntickConnectionsFailing"),
])
def test_each_fault_fires_its_own_alert(tmp_path, filter_changes, server_changes, expected_alert, interval_s):
    run_rule_test(tmp_path, filter_changes, server_changes, interval_s,
                  promql_expr_test=[make_alert_check(expected_alert)])


@pytest.mark.parametrize("duration_s, is_stopped", [(210, False), (900, True)])
def test_stopped_rotation_fires_an_alert(tmp_path, duration_s, is_stopped):
    previous_key = {"series": 'syntick_key_info{job="syntick",fingerprint="old",state="previous"}',
                    "values": f"1x{duration_s // 15} stale"}
    alert = 'ALERTS{alertname="SyntickRotationUnfinished",alertstate="firing"}'
    check = {"expr": f"count(max_over_time({alert}[15m]))", "eval_time": "15m",
             "exp_samples": [{"labels": "{}", "value": 1}] if is_stopped else []}
    run_rule_test(tmp_path, {}, {}, input_series=[previous_key], promql_expr_test=[check])


@pytest.mark.parametrize("interval_s", [15, 60])
@pytest.mark.parametrize("watch_changes, expected_alert, expected_node", [
    ({"poll": []}, "SyntickWatchDown", ""),
    ({"poll": [0, 15, 30, 45, "stale"]}, "SyntickWatchDown", ""),
    ({"poll": [0] * 21}, "SyntickWatchDown", ""),
    ({"cut_off": [1] * 21}, "SyntickWatchCannotVerify", ""),
    ({"available": [0] * 21}, "SyntickWatchCannotVerify", ""),
    ({"commands": [1] * 21}, "SyntickRouteCommandsFailing", ""),
    ({"ejected": [0] * 8 + [1] + [0] * 12}, "SyntickFilterEjected", "filter1"),
    ({"absent": [1] * 21, "in_path": [0] * 21}, "SyntickFilterAbsent", "filter1"),
    ({"failing": [1] * 21}, "SyntickProbesFailing", ""),
    ({"failing": [1] * 21, "node_failing": [1] * 21}, "SyntickProbesFailing", "server1"),
], ids=["never_started", "dead", "hung", "cut_off", "no_probes", "no_router", "ejected", "absent", "no_owner",
        "server"])
def test_each_finding_of_watch_fires_its_own_alert(tmp_path, watch_changes, expected_alert, expected_node,
                                                   interval_s):
    run_rule_test(tmp_path, {}, {}, interval_s, watch_changes,
                  promql_expr_test=[make_alert_check(expected_alert, expected_node)])


def test_traffic_that_both_roles_see_is_counted_once(tmp_path):
    expected_alert = {
        "exp_labels": {"job": "syntick", "kind": "rst", "service": "192.0.2.1:443", "severity": "warning"},
        "exp_annotations": {"summary": "rst flood on 192.0.2.1:443: 9k packets/s",
                            "runbook_url": "file:///usr/share/doc/syntick/runbook.md#flood"},
    }
    run_rule_test(
        tmp_path, {"peak": PULSE_PEAK}, {"peak": PULSE_PEAK},
        alert_rule_test=[{"eval_time": "135s", "alertname": "SyntickFlood", "exp_alerts": [expected_alert]}],
        promql_expr_test=[{"expr": "round(syntick:completions:rate2m)", "eval_time": "5m",
                           "exp_samples": [{"labels": '{job="syntick"}', "value": 30_000}]}])


def test_every_alert_links_to_a_runbook_section():
    headings = re.findall(r"^## (.*)", (REPOSITORY_ROOT / "docs/runbook.md").read_text(), re.MULTILINE)
    rules = RULES_PATH.read_text()
    anchors = re.findall(r"runbook\.md#(\S+)", rules)
    assert len(anchors) == rules.count("- alert:")
    assert set(anchors) <= {heading.lower().replace(" ", "-") for heading in headings}
