"""Beside a NAT chain, only the ACK that opens a cookie connection has a reversed conntrack entry."""

import socket
import struct

import pytest

from harness.admin import parse_endpoint
from support.kernel_host import INTERFACE, SERVICE_IPV4, SERVICE_IPV6, SERVICE_PORT
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.processes import run_syntick
from support.routed_host import CLIENT_ADDRESSES, load_ruleset
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import (MASQUERADE, NOT_SYN, REDIRECT, REDIRECT_PORT, REFUSAL_TIMEOUT_S, make_chain,
                                  replace_ruleset, run_service, try_request)

pytestmark = [pytest.mark.root, pytest.mark.slow]
with_and_without_nat = pytest.mark.parametrize("has_nat", [False, True], ids=["control", "has_nat"])

SO_ORIGINAL_DST = 80
DROP_REPLIES = make_chain(f"tcp dport {SERVICE_PORT} ct direction reply drop")


@pytest.fixture
def mode():
    return "filter"


def check_original_destination(testbed, has_nat, after_start=lambda: None):
    replace_ruleset(testbed, make_chain("ct state invalid drop") + MASQUERADE * has_nat)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    after_start()
    testbed.connect(SERVICE_IPV4)
    with listener.accept()[0] as connection:
        port, address = struct.unpack("!2xH4s8x", connection.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
    destination = socket.inet_ntoa(address), port
    check_promise(destination == parse_endpoint(SERVICE_IPV4), f"SO_ORIGINAL_DST is {destination}")


@with_and_without_nat
def test_original_destination_is_the_service(testbed, has_nat):
    check_original_destination(testbed, has_nat)


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("has_nat", BrokenPromiseError, "only the process restores its table")
def test_original_destination_is_the_service_after_a_reload_without_the_process(testbed, has_nat):
    def reload_firewall():
        testbed.node.stop()
        replace_ruleset(testbed, make_chain("ct state invalid drop") + MASQUERADE * has_nat)

    check_original_destination(testbed, has_nat, reload_firewall)


@parametrize_trigger("has_nat", BrokenPromiseError, "the entry of the opening ACK is reversed")
def test_rule_on_the_direction_admits_a_client(testbed, has_nat):
    with run_service(testbed):
        replace_ruleset(testbed, DROP_REPLIES + MASQUERADE * has_nat)
        timeout_s = REFUSAL_TIMEOUT_S if has_nat else TIMEOUT_S
        result = try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, timeout_s)
        check_promise(result == "served", f"{result=}, {testbed.get_problems()=}")


@pytest.mark.parametrize("ruleset", [
    DROP_REPLIES + MASQUERADE, REDIRECT + make_chain(f"tcp dport {REDIRECT_PORT} ct status ! dnat drop"),
    MASQUERADE], ids=["direction", "status", "iptables"])
def test_server_is_not_ready_if_a_rule_on_the_direction_refuses_its_clients(testbed, ruleset):
    with run_service(testbed, port=REDIRECT_PORT):
        replace_ruleset(testbed, ruleset)
        if ruleset == MASQUERADE:
            rule = f"-A INPUT -p tcp --dport {SERVICE_PORT} -m conntrack --ctdir REPLY -j DROP"
            testbed.server.run_command("iptables-nft", *rule.split())
        wait_until(lambda: "ct direction" in testbed.get_problems())


@pytest.mark.guest
@pytest.mark.parametrize("mode", ["always"])
def test_open_connection_has_no_entry_in_the_opening_zone(testbed):
    with run_service(testbed, MASQUERADE):
        assert testbed.request_echo(SERVICE_IPV4)
        assert "zone=63993" not in testbed.server.run_command("cat", "/proc/net/nf_conntrack")


@pytest.mark.parametrize("mode", ["always"])
def test_ipv4_nat_turns_no_ipv6_conntrack_on(testbed):
    load_ruleset(testbed.server, f"table ip host {{ {MASQUERADE} }}")
    testbed.start_application()
    testbed.start_syntick()
    assert testbed.request_echo(SERVICE_IPV6)
    assert "ipv6" not in testbed.server.run_command("cat", "/proc/net/nf_conntrack")


@with_and_without_nat
def test_ban_on_the_original_source_holds_after_the_syn(testbed, has_nat):
    """As a ban that is meant to cut off a client's open connections."""
    rule = f"{NOT_SYN} ct original ip saddr {CLIENT_ADDRESSES[0]} drop"
    with run_service(testbed, make_chain(rule) + MASQUERADE * has_nat):
        timeout_s = TIMEOUT_S if has_nat else REFUSAL_TIMEOUT_S
        result = try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, timeout_s)
        check_promise(result != "served", "the banned client was served")


def test_rule_that_rejects_the_completion_resets_its_client(testbed):
    rule = f"ip saddr {CLIENT_ADDRESSES[0]} {NOT_SYN} reject with tcp reset"
    with run_service(testbed, make_chain(rule) + MASQUERADE):
        assert try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, TIMEOUT_S) == "refused"


def test_opening_table_exists_only_beside_nat_and_a_server(testbed):
    def has_table():
        return "syntick_opening" in testbed.server.run_command("nft", "list", "tables")

    with run_service(testbed, MASQUERADE):
        saved_ruleset = testbed.server.run_command("nft", "list", "ruleset")
        assert "ct zone set" in saved_ruleset
        load_ruleset(testbed.server, "flush ruleset\n" + saved_ruleset)
        assert testbed.server.run_command("nft", "list", "ruleset") == saved_ruleset
        load_ruleset(testbed.server, "delete table inet host")
        wait_until(lambda: not has_table())
        replace_ruleset(testbed, MASQUERADE)
        wait_until(has_table)
        run_syntick("server", "detach", "--force", "--interface", INTERFACE)
        testbed.node.process.wait(TIMEOUT_S)
        assert not has_table()
