"""The host's firewall admits and refuses the same clients as without syntick.

A server may meet this by leaving the handshakes to Linux and reporting that it is not ready.
"""

import contextlib
import os
import socket

import pytest

from support.kernel_host import SERVICE_PORT, SERVICES, check_echo, close_listener, receive_exactly
from support.linux_clients import has_cookie, run_clients
from support.packet_relay import drop_first_match
from support.routed_host import (CLIENT_ADDRESSES, CLIENT_SUBNET, CONTAINER_PORT, PUBLISHED_PORT,
                                 STATEFUL_FIREWALL, also_in_guest, get_subnet_addresses, load_ruleset,
                                 without_cookies)

pytestmark = pytest.mark.root
each_moment = pytest.mark.parametrize("is_added_later", [
    pytest.param(False, id="before_start", marks=pytest.mark.slow), pytest.param(True, id="after_start")])

REFUSAL_TIMEOUT_S = 1.5
BANNED_ADDRESSES = get_subnet_addresses(CLIENT_SUBNET, 66)
MATCH_SYN = f"tcp dport {SERVICE_PORT} tcp flags & (fin|syn|rst|ack) == syn"


def add_chain(namespace, rules, hook="input", priority=0, declarations=""):
    load_ruleset(namespace, f"""table inet host {{ {declarations}
        chain rules {{ type filter hook {hook} priority {priority}; {rules}; }}; }}""")


def ban_with_nftables(namespace):
    add_chain(namespace, f"ip saddr {BANNED_ADDRESSES[0]} {MATCH_SYN} drop; "
                         f"ip6 saddr {BANNED_ADDRESSES[1]} {MATCH_SYN} drop")


def allow_with_nftables(namespace):
    add_chain(namespace, f"ip saddr {CLIENT_ADDRESSES[0]} accept; ip6 saddr {CLIENT_ADDRESSES[1]} accept; "
                         f"tcp dport {SERVICE_PORT} tcp flags syn reject with tcp reset", "prerouting", -300)


def ban_new_connections(namespace):
    add_chain(namespace, f"ct state new ip saddr {BANNED_ADDRESSES[0]} drop; "
                         f"ct state new ip6 saddr {BANNED_ADDRESSES[1]} drop")


def ban_with_iptables(namespace, variant="nft"):
    for program, address in zip(("iptables", "ip6tables"), BANNED_ADDRESSES):
        namespace.run_command(f"{program}-{variant}", "--wait", "-A", "INPUT", "-p", "tcp", "--syn",
                              "-s", address, "-j", "DROP")


def ban_with_legacy_iptables(namespace):
    ban_with_iptables(namespace, "legacy")


def start_with_change(testbed, change_host, is_added_later):
    if is_added_later:
        testbed.start_syntick()
        change_host()
        testbed.follow_readiness()
    else:
        change_host()
        testbed.start_syntick(may_be_unready=True)


def is_served(testbed, service, **options):
    """Leaves the connection open."""
    with contextlib.suppress(OSError):
        client = testbed.connect(service, timeout_s=REFUSAL_TIMEOUT_S, **options)
        client.sendall(b"request")
        return client.recv(1) != b""
    return False


@pytest.mark.parametrize("add_ban, is_added_later", [
    (ban_with_nftables, True),
    *(pytest.param(*case, marks=pytest.mark.slow) for case in [
        (ban_with_nftables, False), (allow_with_nftables, False), (ban_new_connections, False),
        (ban_with_iptables, True), (ban_with_legacy_iptables, False)])])
def test_banned_client_is_not_served(testbed, add_ban, is_added_later):
    def request_from_banned_address(service, _):
        return is_served(testbed, service, source=BANNED_ADDRESSES[SERVICES.index(service)])

    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    application = testbed.start_application()
    start_with_change(testbed, lambda: add_ban(testbed.server), is_added_later)
    assert not any(run_clients(request_from_banned_address))
    for service, source in zip(SERVICES, CLIENT_ADDRESSES):
        testbed.request_echo(service, source=source)
    assert sorted(address for address, _ in application.peers) == sorted(CLIENT_ADDRESSES)


@pytest.mark.slow
def test_connection_limit_on_syns_holds(testbed):
    limit = 3
    add_chain(testbed.server,
              "; ".join(f"{MATCH_SYN} add @{family}_clients {{ {family} saddr ct count over {limit} }} "
                        "reject with tcp reset" for family in ("ip", "ip6")),
              declarations="set ip_clients { type ipv4_addr; flags dynamic; }; "
                           "set ip6_clients { type ipv6_addr; flags dynamic; };")
    application = testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    for service in SERVICES * limit:
        check_echo(testbed.connect(service))
    assert not any(run_clients(lambda service, _: is_served(testbed, service)))
    assert sorted(address for address, _ in application.peers) == sorted(CLIENT_ADDRESSES * limit)


@pytest.mark.slow
@without_cookies
def test_port_that_the_firewall_hides_does_not_look_open(testbed):
    def connect(service, _):
        with pytest.raises(TimeoutError):
            testbed.connect(service, timeout_s=REFUSAL_TIMEOUT_S)

    add_chain(testbed.server, "iif != lo drop")
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    run_clients(connect)


@pytest.mark.slow
@pytest.mark.parametrize("rules, is_added_later", [
    (f"tcp dport {SERVICE_PORT} tcp flags & (fin|syn|rst|ack) != syn ct state new drop", False),
    (f"ct state established accept; {MATCH_SYN} accept; iif != lo drop", True),
], ids=["new_without_syn_dropped", "only_syn_accepted"])
def test_firewall_that_requires_a_syn_serves_everyone(testbed, rules, is_added_later):
    testbed.start_application()
    start_with_change(testbed, lambda: add_chain(testbed.server, rules), is_added_later)
    run_clients(testbed.request_echo)


@pytest.mark.slow
def test_strict_connection_tracking_serves_everyone(testbed):
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application()
    start_with_change(testbed, lambda: testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0),
                      is_added_later=True)
    run_clients(testbed.request_echo)


@each_moment
def test_published_port_reaches_the_container(testbed, is_added_later):
    """As with Docker: a DNAT rule forwards the port, and a proxy listens on it."""
    container = testbed.create_container()
    proxy = testbed.start_application()
    application = testbed.start_application(port=CONTAINER_PORT, namespace=container)
    start_with_change(testbed, lambda: load_ruleset(testbed.server, PUBLISHED_PORT), is_added_later)
    client_count = len(run_clients(testbed.request_echo))
    assert (len(proxy.peers), len(application.peers)) == (0, client_count)


@each_moment
def test_mptcp_listener_serves_everyone(testbed, is_added_later):
    def replace_listener():
        close_listener(listener)
        testbed.start_application(protocol=socket.IPPROTO_MPTCP)

    listener = testbed.create_listener()
    start_with_change(testbed, replace_listener, is_added_later)
    run_clients(testbed.request_echo)


@also_in_guest
@pytest.mark.parametrize("is_bare_ack_lost", [False, True], ids=["after_ack", "as_completion"])
def test_early_fin_passes_a_stateful_firewall(relayed_testbed, is_bare_ack_lost):
    def send_record(service, port):
        record = os.urandom([0, 20, 3000][port % 3])
        client = testbed.connect(service, port)
        is_cookie = has_cookie(client)
        client.send(record, socket.MSG_MORE)
        client.shutdown(socket.SHUT_WR)
        assert receive_exactly(client, len(record) + 1) == record
        return is_cookie

    testbed = relayed_testbed
    testbed.relay.rule = drop_first_match(lambda segment: is_bare_ack_lost and segment.is_bare_ack)
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application()
    testbed.start_syntick()
    testbed.check_issuer(run_clients(send_record, 9))
