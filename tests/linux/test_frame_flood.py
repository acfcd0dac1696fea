"""`syntick-lab frame-flood` against a filter, and its guards."""

import json

import pytest

from harness.namespace import Namespace, add_veth
from harness.plans import make_flood_plan
from support.frames import FILTER_INTERFACE, FilterLink
from support.processes import SYNTICK_LAB, NodeLauncher, run_command, run_syntick

pytestmark = pytest.mark.root


def make_plan(kind="syn"):
    return make_flood_plan(NodeLauncher.SERVICES, 1, {kind: 4000}, ipv6_fraction=0.3)


def run_flood(link, plan, keyring_path, shape=None):
    with link.create_flood(plan, "--workers", 4, "--keyring", keyring_path) as flood:
        flood.send_command("shape", **shape or {})
        flood.start_flood()
        return flood.wait_for_event("finished")


def test_the_flood_and_the_filter_agree_on_every_packet(nodes, keyring_path):
    with FilterLink(nodes, keyring_path) as link:
        node = link.start_filter()
        result = run_flood(link, make_plan(), keyring_path)
        answered_count = node.get_counters()["packets"]["syn_answered"]
        assert 0 < result["packets_sent"] == answered_count <= result["packets_scheduled"]
        assert result["replies"] == {"syn_ack": answered_count, "returned": 0, "reset": 0, "wrong": 0}
        assert result["cookies"]["valid"] > 0 == result["cookies"]["invalid"]

        result = run_flood(link, make_plan("ack"), keyring_path)
        assert 0 < result["packets_sent"] == result["replies"]["returned"]
        assert node.get_counters()["packets"]["segment"] == result["packets_sent"]


@pytest.mark.parametrize("options, outcome", [([2, 4, 5, 180] + [1] * 36, "syn_answered"),
                                              ([2, 3, 5, 0], "bad_options")])
def test_the_shape_command_changes_every_syn(nodes, keyring_path, options, outcome):
    with FilterLink(nodes, keyring_path) as link:
        node = link.start_filter()
        shape = {"ip_options_size": 40, "payload_size": 121, "tcp_options": [options]}
        result = run_flood(link, make_plan(), keyring_path, shape)
        counters = node.get_counters()
        statistics = json.loads(run_command("ip", "-json", "-s", "link", "show", FILTER_INTERFACE).stdout)
    assert 0 < counters["packets"][outcome] == result["packets_sent"]
    assert result["replies"]["syn_ack"] == counters["packets"]["syn_answered"]
    assert statistics[0]["stats64"]["rx"]["bytes"] >= result["packets_sent"] * (60 + 20 + len(options) + 121)


def test_cookies_of_another_keyring_are_reported(nodes, keyring_path, tmp_path):
    run_syntick("keys", "init", "--keyring", tmp_path / "other.toml")
    with FilterLink(nodes, keyring_path) as link:
        link.start_filter()
        cookies = run_flood(link, make_plan(), tmp_path / "other.toml")["cookies"]
    assert cookies["invalid"] > 0 == cookies["valid"]


@pytest.mark.parametrize("interface, command, expected_error", [
    ("uplink", "link set lo up", "not the lab's"),
    ("lab-bridge", "link add lab-bridge type bridge", "not the lab's"),
    ("lab0", "address add 203.0.113.1/32 dev lo", "not a lab namespace")])
def test_the_flood_refuses_interfaces_that_are_not_the_labs(tmp_path, interface, command, expected_error):
    plan_path = tmp_path / "plan.json"
    plan_path.write_text(json.dumps(make_plan()))
    with Namespace() as namespace:
        add_veth(namespace, "lab0", namespace, "uplink")
        namespace.run_ip(command)
        result = run_command(*namespace.wrap_command(
            SYNTICK_LAB, "frame-flood", "--plan", plan_path, "--interface", interface,
            "--gateway-mac", "02:00:00:00:00:01"), input="", expected_code=2)
    assert expected_error in result.stderr
