"""The table `syntick_opening` turns conntrack on, so it may exist only beside a rule that does the same."""

import time

import pytest

from support.kernel_host import SERVICE_IPV4, SERVICE_IPV6
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.routed_host import load_ruleset
from support.waiting import wait_until
from test_kernel_firewall import MASQUERADE, make_chain, replace_ruleset

pytestmark = [pytest.mark.root, pytest.mark.slow]

EMPTY_NAT = make_chain("accept", "postrouting", 100, "nat")
NAT_RULE = "-t nat -A POSTROUTING -o unused0 -j MASQUERADE"
SETTLING_TIME_S = 3.5  # the server ignores conntrack's hooks for 2 s after it has deleted its table


@pytest.fixture
def mode():
    return "always"


def list_opening_families(testbed):
    lines = testbed.server.run_command("nft", "list", "tables").splitlines()
    return {line.split()[1] for line in lines if "syntick_opening" in line}


def list_tracked_families(testbed):
    """Return the families in which a new connection gets a conntrack entry."""
    testbed.server.run_command("conntrack", "--flush")
    assert testbed.request_echo(SERVICE_IPV4) and testbed.request_echo(SERVICE_IPV6)
    entries = testbed.server.run_command("cat", "/proc/net/nf_conntrack")
    return {line.split()[0] for line in entries.splitlines()}


def run_iptables(testbed, program, arguments):
    testbed.server.run_command(program, "--wait", *arguments.split())


def start_service(testbed):
    testbed.start_application()
    testbed.start_syntick()


@pytest.mark.guest
def test_empty_nat_tables_turn_no_conntrack_on(testbed):
    replace_ruleset(testbed, EMPTY_NAT + make_chain("udp dport 53 notrack", "prerouting", -300))
    for program in ("iptables-legacy", "ip6tables-legacy"):
        run_iptables(testbed, program, "-t nat -F")
    start_service(testbed)
    assert list_tracked_families(testbed) == set()


def test_rule_for_one_family_turns_no_conntrack_on_in_the_other(testbed):
    replace_ruleset(testbed, make_chain("oifname unused0 snat ip to 198.18.9.1", "postrouting", 100, "nat"))
    start_service(testbed)
    assert list_opening_families(testbed) == {"ip"}
    assert list_tracked_families(testbed) == {"ipv4"}


def test_conntrack_ends_with_the_last_rule(testbed):
    replace_ruleset(testbed, EMPTY_NAT)
    start_service(testbed)
    load_ruleset(testbed.server, f"table inet stateful {{ {make_chain('ct state invalid drop')} }}")
    run_iptables(testbed, "ip6tables-nft", NAT_RULE)
    wait_until(lambda: list_opening_families(testbed) == {"ip", "ip6"})
    load_ruleset(testbed.server, "delete table inet stateful")
    wait_until(lambda: list_opening_families(testbed) == {"ip6"})
    run_iptables(testbed, "ip6tables-nft", "-t nat -F")
    wait_until(lambda: not list_opening_families(testbed))
    time.sleep(SETTLING_TIME_S)
    assert list_tracked_families(testbed) == set()


@parametrize_trigger("is_down", BrokenPromiseError, "only the process deletes its table")
def test_conntrack_ends_with_the_last_rule_without_the_process(testbed, is_down):
    replace_ruleset(testbed, MASQUERADE)
    start_service(testbed)
    testbed.node.stop()
    load_ruleset(testbed.server, "flush table inet host")
    if not is_down:
        testbed.start_syntick()
        wait_until(lambda: not list_opening_families(testbed))
    check_promise(not list_opening_families(testbed), "the table keeps conntrack on")


def test_legacy_rule_gets_the_table_in_its_family(testbed):
    run_iptables(testbed, "iptables-legacy", NAT_RULE)
    run_iptables(testbed, "ip6tables-legacy", "-t nat -F")
    start_service(testbed)
    assert list_opening_families(testbed) == {"ip"}
    load_ruleset(testbed.server, "flush ruleset")
    wait_until(lambda: list_opening_families(testbed) == {"ip"})
    run_iptables(testbed, "iptables-legacy", "-t nat -F")
    load_ruleset(testbed.server, "flush ruleset")
    time.sleep(SETTLING_TIME_S)
    assert list_tracked_families(testbed) == set()


@parametrize_trigger("has_other_rule", BrokenPromiseError, "a module's use count covers every namespace")
def test_conntrack_ends_with_the_last_legacy_rule(testbed, nodes, tmp_path, has_other_rule):
    """The server gets a copy of the use counts, which other tests change and built-in extensions lack."""
    def set_use_count(module_name, count):
        directory = tmp_path / "module" / module_name
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "new").write_text(str(count))
        (directory / "new").replace(directory / "refcnt")

    run_iptables(testbed, "iptables-legacy", NAT_RULE)
    set_use_count("x_tables", 1)
    set_use_count("xt_MASQUERADE", 1 + has_other_rule)
    testbed.start_application()
    script = 'mount --bind "$0" /sys/module && exec "$@"'
    testbed.node = nodes.start_command("unshare", "--mount", "sh", "-c", script, tmp_path / "module",
                                       *testbed.get_server_command())
    wait_until(lambda: list_opening_families(testbed))
    run_iptables(testbed, "iptables-legacy", "-t nat -F")
    set_use_count("xt_MASQUERADE", int(has_other_rule))
    if not has_other_rule:
        wait_until(lambda: not list_opening_families(testbed))
    time.sleep(SETTLING_TIME_S)
    check_promise(not list_opening_families(testbed), "the table keeps conntrack on")


def test_table_outlasts_a_reload_that_deletes_the_rules_first(testbed):
    replace_ruleset(testbed, MASQUERADE)
    start_service(testbed)
    list_command = ("nft", "--handle", "list", "table", "ip", "syntick_opening")
    first_line = testbed.server.run_command(*list_command).splitlines()[0]  # a new table has a new handle
    load_ruleset(testbed.server, "flush table inet host")
    time.sleep(1)
    load_ruleset(testbed.server, f"table inet stateful {{ {make_chain('ct state invalid drop')} }}")
    time.sleep(SETTLING_TIME_S + 2)
    assert testbed.server.run_command(*list_command).splitlines()[0] == first_line


@parametrize_trigger("is_down", BrokenPromiseError, "only the process adds its table")
def test_first_conntrack_rule_gets_the_table_without_the_process(testbed, is_down):
    replace_ruleset(testbed, EMPTY_NAT)
    start_service(testbed)
    if is_down:
        testbed.node.stop()
    load_ruleset(testbed.server, f"table inet stateful {{ {make_chain('ct state invalid drop')} }}")
    if not is_down:
        wait_until(lambda: list_opening_families(testbed))
    check_promise(bool(list_opening_families(testbed)), "new cookie connections get reversed entries")


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="conntrack's hooks are ignored for 2 s")
def test_flushed_table_returns_at_once_beside_a_legacy_rule(testbed):
    run_iptables(testbed, "iptables-legacy", NAT_RULE)
    start_service(testbed)
    wait_until(lambda: list_opening_families(testbed))
    time.sleep(SETTLING_TIME_S)  # until the server has read its own table
    flush_time = time.monotonic()
    load_ruleset(testbed.server, "flush ruleset")
    wait_until(lambda: list_opening_families(testbed))
    check_promise(time.monotonic() - flush_time < 1.5, "new cookie connections get reversed entries")
