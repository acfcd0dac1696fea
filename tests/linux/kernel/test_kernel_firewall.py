"""The host's firewall admits, refuses and counts the same clients as without syntick."""

import collections
import contextlib
import json
import os
import signal
import socket
import time

import pytest

from firewalls import BANNED_ADDRESSES, NAMES, load_firewall
from harness.namespace import add_veth
from support.admission_suite import GREETING
from support.foreign_programs import TCX_EGRESS, list_tcx_programs
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo, receive_exactly
from support.linux_clients import (FIRST_CLIENT_PORT, RESET_ON_CLOSE, ClientStream, close_silently,
                                   has_cookie, run_clients)
from support.packet_relay import DROP, drop_first_match
from support.processes import run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, COOKIE_MODES, FILTER, PUBLISHED_PORT,
                                 SERVICE_ADDRESSES, STATEFUL_FIREWALL, STOCK, also_in_guest, configure_subnet,
                                 load_ruleset, without_cookies)
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

# Longer than the delay after which a client retransmits its SYN and the server resubmits a completion.
REFUSAL_TIMEOUT_S = 1.5
SETTLING_TIME_S = 0.3
BACKLOG = 128
REDIRECT_PORT = 8443
REPLY_SUBNET = 8
PORTS = f"{{ {SERVICE_PORT}, {REDIRECT_PORT} }}"
SYN = f"tcp dport {PORTS} tcp flags & (fin|syn|rst|ack) == syn"
NOT_SYN = f"tcp dport {PORTS} tcp flags & (fin|syn|rst|ack) != syn"


def make_chain(rules, hook="input", priority=0, kind="filter"):
    name = f"{kind}_{hook.split()[0]}_{abs(priority)}"
    return f"chain {name} {{ type {kind} hook {hook} priority {priority}; {rules}; }}\n"


def match_sources(addresses, statement):
    return f"ip saddr {addresses[0]} {statement}; ip6 saddr {addresses[1]} {statement}"


def make_ban(verdict="drop", match=SYN):
    return (match_sources(BANNED_ADDRESSES, f"{match} {verdict}") + "; " +
            match_sources(CLIENT_ADDRESSES, f"{match} counter name connections"))


def make_zone(incoming_match, outgoing_match, statement):
    return (make_chain(f"{incoming_match} {statement}", "prerouting", -300) +
            make_chain(f"{outgoing_match} {statement}", "output", -300))


STATEFUL = make_chain(f"""iif lo accept; meta l4proto icmpv6 accept
    {match_sources(CLIENT_ADDRESSES, f"ct state invalid,new {NOT_SYN} counter name strays")}
    ct state established,related accept; {make_ban()}; ct state new {SYN} accept; drop""")
MASQUERADE = make_chain("oifname unused0 masquerade", "postrouting", 100, "nat")
REDIRECT = make_chain(f"tcp dport {SERVICE_PORT} redirect to :{REDIRECT_PORT}", "prerouting", -100, "nat")
# Each bans BANNED_ADDRESSES, and counts the connections from CLIENT_ADDRESSES.
RULESETS = {
    "drop": make_chain(make_ban()),
    "reject_with_reset": make_chain(make_ban("reject with tcp reset")),
    "reject_with_icmp": make_chain(make_ban("reject")),
    "raw": make_chain(make_ban(), "prerouting", -300),
    "raw_beside_conntrack": make_chain(make_ban(), "prerouting", -300) + make_chain("ct state invalid drop"),
    "ingress": make_chain(make_ban(), f"ingress device {INTERFACE}"),
    "new_state": make_chain(make_ban(match=f"ct state new tcp dport {SERVICE_PORT}")),
    "syn_options": make_chain(make_ban(match=f"{SYN} tcp ackseq 0 meta length {{ 60, 80 }} "
                                             "tcp option maxseg size 1220-1460 tcp option window exists")),
    "stateful": STATEFUL,
    "anti_spoofing": STATEFUL + make_chain(
        match_sources(SERVICE_ADDRESSES, "iif != lo drop") + "; fib saddr . iif oif missing drop",
        "prerouting", -300),
    "connection_mark": (make_chain(f"{make_ban('ct mark set 1 accept')}; {SYN} ct mark set 7", "prerouting") +
                        make_chain(f"tcp dport {SERVICE_PORT} ct mark != 7 drop") +
                        make_chain(f"tcp sport {SERVICE_PORT} ct mark != 7 drop", "output")),
    "notrack": make_chain(f"{make_ban()}; ct state invalid drop") + make_zone(
        f"tcp dport {SERVICE_PORT}", f"tcp sport {SERVICE_PORT}", "notrack"),
    "socket_match": make_chain(f"socket transparent 1 accept; socket wildcard 0 accept; {make_ban()}"),
    "listener_match": STATEFUL + make_chain(f"{SYN} socket wildcard 1 accept; {SYN} drop", "prerouting"),
    "after_established": make_chain(
        f"ct state established accept; {make_ban(match=f'tcp dport {SERVICE_PORT}')}"),
    "syn_flag": (make_chain(make_ban(match="tcp flags syn"), "prerouting", -150) +
                 make_chain("ct state invalid drop")),
}
RULESETS_WITHOUT_NAT = {
    "direction": STATEFUL + make_chain(f"tcp dport {SERVICE_PORT} ct direction reply drop", "prerouting"),
}
with_and_without_nat = pytest.mark.parametrize("nat", ["", MASQUERADE], ids=["plain", "nat"])


def replace_ruleset(testbed, ruleset):
    counters = "counter connections {}; counter strays {}"
    load_ruleset(testbed.server, f"flush ruleset; table inet host {{ {counters}; {ruleset} }}")


def get_rule_counts(testbed):
    items = json.loads(testbed.server.run_command("nft", "--json", "list", "counters"))["nftables"]
    return {item["counter"]["name"]: item["counter"]["packets"] for item in items if "counter" in item}


@contextlib.contextmanager
def run_service(testbed, ruleset="", kind="echo", port=SERVICE_PORT):
    """Yield the application. In the mode "auto", a flood makes the server issue cookies."""
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    replace_ruleset(testbed, ruleset)
    application = testbed.start_application(kind, backlog=BACKLOG)
    if port != SERVICE_PORT:
        application = testbed.start_application(kind, backlog=BACKLOG, port=port)
    testbed.start_syntick()
    with testbed.use_cookies() if testbed.mode == "auto" else contextlib.nullcontext():
        yield application


def connect(testbed, service, port=0, addresses=CLIENT_ADDRESSES, **options):
    return testbed.connect(service, port, source=addresses[SERVICES.index(service)], **options)


def try_request(testbed, service, addresses=BANNED_ADDRESSES, timeout_s=REFUSAL_TIMEOUT_S):
    """Return "served", "refused" or "timeout". Behind a cookie, it is not connect() that fails."""
    try:
        with connect(testbed, service, 0, addresses, timeout_s=timeout_s, options=[RESET_ON_CLOSE]) as client:
            check_echo(client)
        return "served"
    except OSError as error:
        return "timeout" if isinstance(error, TimeoutError) else "refused"


def serve_clients(testbed, count=3, size=200_000):
    """The connections stay open. `size` needs window scaling, which conntrack must know about."""
    def request_echo(service, _):
        client = connect(testbed, service)
        is_cookie = has_cookie(client)
        check_echo(client, size)
        return is_cookie

    return run_clients(request_echo, count)


def check_ban(testbed, application, expected_result="timeout"):
    timeout_s = TIMEOUT_S if expected_result == "refused" else REFUSAL_TIMEOUT_S
    results = run_clients(lambda service, _: try_request(testbed, service, timeout_s=timeout_s), 2)
    assert set(results) == {expected_result}
    assert not {address for address, _ in application.peers} & set(BANNED_ADDRESSES)


@contextlib.contextmanager
def name_failure(name):
    try:
        yield
    except Exception as error:
        error.add_note(f"with the ruleset {name}")
        raise


@also_in_guest
@with_and_without_nat
def test_rules_judge_and_count_each_connection_once(testbed, nat):
    rulesets = RULESETS if nat else RULESETS_WITHOUT_NAT | RULESETS
    with run_service(testbed) as application:
        for name, ruleset in rulesets.items():
            with name_failure(name):
                replace_ruleset(testbed, ruleset + nat)
                cookie_flags = serve_clients(testbed)
                assert any(cookie_flags) == (testbed.mode != "stock"), testbed.get_problems()
                check_ban(testbed, application, "refused" if "reject" in name else "timeout")
                assert get_rule_counts(testbed) == {"connections": len(cookie_flags), "strays": 0}
    assert testbed.mode == "stock" or testbed.node.is_ready()


@pytest.mark.slow
@with_and_without_nat
@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("name", RULESETS)
def test_rules_count_each_connection_once_without_a_flood(testbed, nat, name):
    replace_ruleset(testbed, RULESETS[name] + nat)
    testbed.start_application()
    testbed.start_syntick()
    saved_ruleset = testbed.server.run_command("nft", "--stateless", "list", "ruleset")
    client_count = len(serve_clients(testbed))
    assert get_rule_counts(testbed) == {"connections": client_count, "strays": 0}
    assert testbed.node.get_counters()["steering"]["segment_queued"] == 0
    load_ruleset(testbed.server, "flush ruleset\n" + saved_ruleset)
    serve_clients(testbed)
    assert get_rule_counts(testbed) == {"connections": client_count, "strays": 0}


@pytest.mark.parametrize("name", [pytest.param(name, marks=pytest.mark.slow) if name in ("docker", "ufw")
                                  else name for name in NAMES])
@also_in_guest
def test_ruleset_of_a_firewall_manager_is_enforced(testbed, name):
    with run_service(testbed) as application:
        load_firewall(testbed.server, name)
        assert any(serve_clients(testbed)) == (testbed.mode != "stock")
        if name != "docker":
            check_ban(testbed, application)
    assert testbed.mode == "stock" or testbed.node.is_ready()


@pytest.mark.slow
def test_allow_list_is_enforced(testbed):
    rules = match_sources(CLIENT_ADDRESSES, "accept") + f"; {SYN} reject with tcp reset"
    with run_service(testbed, make_chain(rules, "prerouting", -300)) as application:
        # The list also rejects the flood, so the mode "auto" need not issue cookies.
        assert any(serve_clients(testbed)) or testbed.mode in ("stock", "auto")
        check_ban(testbed, application, "refused")


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["nft", "legacy"])
def test_iptables_rule_is_enforced(testbed, variant):
    with run_service(testbed) as application:
        for program, address in zip((f"iptables-{variant}", f"ip6tables-{variant}"), BANNED_ADDRESSES):
            for rule in (f"-A INPUT -p tcp --syn -s {address} -j DROP",
                         "-t nat -A POSTROUTING -o unused0 -j MASQUERADE"):
                testbed.server.run_command(program, "--wait", *rule.split())
        serve_clients(testbed)
        check_ban(testbed, application)


@pytest.mark.slow
def test_strict_tracking_serves_everyone_but_the_banned(testbed):
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
    with run_service(testbed) as application:
        for name, ruleset in {"stateful": STATEFUL, "nat": STATEFUL + MASQUERADE}.items():
            with name_failure(name):
                replace_ruleset(testbed, ruleset)
                serve_clients(testbed, size=3000)
                check_ban(testbed, application)


@pytest.mark.parametrize("has_link_header", [True, pytest.param(False, marks=pytest.mark.slow)],
                         ids=["ethernet", "tunnel"])
def test_answers_of_the_rules_are_observed_on_another_interface(testbed, has_link_header):
    def check_rules():
        assert any(serve_clients(testbed, size=3000)) or testbed.mode not in COOKIE_MODES
        check_ban(testbed, application, "refused")

    if has_link_header:
        add_veth(testbed.server, "replies", testbed.gateway, "replies")
    else:
        testbed.create_relay(testbed.gateway, testbed.server, "replies")
    configure_subnet(REPLY_SUBNET, testbed.server, "replies", testbed.gateway, "replies")
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
    with run_service(testbed) as application:
        replace_ruleset(testbed, STATEFUL + make_chain(make_ban("reject with tcp reset"), priority=-10))
        check_rules()
        if testbed.mode not in COOKIE_MODES:
            return
        testbed.node.stop()
        testbed.start_server().stop(signal.SIGKILL)
        check_rules()
    assert len(list_tcx_programs(testbed.server, "replies", TCX_EGRESS)) == 1
    run_syntick("server", "detach", "--force", "--interface", INTERFACE)
    assert list_tcx_programs(testbed.server, "replies", TCX_EGRESS) == []


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_marked_and_translated_entries_are_served(testbed):
    """Some kernels let no BPF program set an entry's mark or translation."""
    mark_clients = make_chain(match_sources(CLIENT_ADDRESSES, "ct mark set 7"))
    with run_service(testbed, port=REDIRECT_PORT):
        for ruleset, has_iptables_mark in ((mark_clients, False), (REDIRECT, False), ("", True)):
            replace_ruleset(testbed, ruleset + MASQUERADE)
            if has_iptables_mark:
                testbed.server.run_command("iptables-nft", *"-A INPUT -j CONNMARK --set-mark 7".split())
            testbed.follow_readiness()
            assert testbed.node.is_ready() and all(serve_clients(testbed, size=100))


@with_and_without_nat
def test_ban_under_load_serves_no_banned_client_and_harms_no_other(testbed, nat):
    def request_echo(service):
        assert try_request(testbed, service, CLIENT_ADDRESSES, TIMEOUT_S) == "served"

    def try_banned_request(service):
        return time.monotonic(), try_request(testbed, service)

    with (run_service(testbed, nat), ClientStream(request_echo, 200) as clients,
          ClientStream(try_banned_request, 200) as banned_clients):
        banned_clients.wait_for_new_clients()
        replace_ruleset(testbed, RULESETS["drop"] + nat)
        ban_time = time.monotonic()
        banned_clients.wait_for_new_clients(50)
        clients.wait_for_new_clients(50)
    assert {result for start_time, result in banned_clients.results if start_time > ban_time} == {"timeout"}
    assert "served" in {result for _, result in banned_clients.results}


@pytest.mark.slow
@with_and_without_nat
def test_connection_limit_holds(testbed, nat):
    limit = 3
    ruleset = "".join(f"set {family} {{ type {family}_addr; flags dynamic; }}\n"
                      for family in ("ipv4", "ipv6"))
    ruleset += make_chain("; ".join(
        f"{SYN} add @{family} {{ {protocol} saddr ct count over {limit} }} reject with tcp reset"
        for family, protocol in (("ipv4", "ip"), ("ipv6", "ip6"))))
    with run_service(testbed, ruleset + nat) as application:
        serve_clients(testbed, limit, size=100)
        results = run_clients(lambda service, _: try_request(testbed, service, CLIENT_ADDRESSES, TIMEOUT_S))
    assert set(results) == {"refused"}
    assert sorted(address for address, _ in application.peers) == sorted(CLIENT_ADDRESSES * limit)


def test_rate_limited_client_gets_its_greeting(testbed):
    def read_greeting(service, _):
        assert receive_exactly(connect(testbed, service), len(GREETING)) == GREETING

    limit = match_sources(CLIENT_ADDRESSES,
                          "ct state new limit rate over 10/second burst 5 packets counter name strays drop")
    with run_service(testbed, make_chain(limit), "greeting"):
        run_clients(read_greeting, 12)
    assert get_rule_counts(testbed)["strays"] > 0


@also_in_guest
def test_redirected_port_reaches_its_listener(testbed):
    with run_service(testbed, STATEFUL + REDIRECT, port=REDIRECT_PORT) as application:
        client_count = len(serve_clients(testbed))
        check_ban(testbed, application)
    assert len(application.peers) == client_count
    assert get_rule_counts(testbed) == {"connections": client_count, "strays": 0}


@pytest.mark.parametrize("mode", [STOCK, "filter"])
def test_redirected_port_needs_no_listener_of_its_own(testbed):
    replace_ruleset(testbed, STATEFUL + REDIRECT)
    testbed.start_application(port=REDIRECT_PORT)
    testbed.start_syntick(may_be_unready=True)
    assert any(serve_clients(testbed)) == (testbed.mode != "stock")


@pytest.mark.parametrize("obstacle", ["dropped_resets", "tcp_rfc1337"])
@pytest.mark.parametrize("mode", [STOCK, pytest.param("always", marks=pytest.mark.guest), FILTER])
def test_time_wait_tuple_is_reused_although_a_reset_cannot_remove_it(testbed, obstacle):
    def request_until_close(service, port):
        with connect(testbed, service, port) as client:
            check_echo(client)
            assert client.recv(1) == b""

    def count_time_wait_sockets():
        output = testbed.server.run_command("ss", "-Htn", "state", "time-wait", f"sport = :{SERVICE_PORT}")
        return len(output.splitlines())

    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", int(obstacle == "tcp_rfc1337"))
    ruleset = make_chain("ct state invalid drop; tcp flags rst drop") if obstacle == "dropped_resets" else ""
    with run_service(testbed, ruleset, "echo-once"):
        for _ in range(3):
            client_count = len(run_clients(request_until_close))
            wait_until(lambda: count_time_wait_sockets() == client_count)


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("has_rfc1337, has_firewall, service", [
    (False, False, SERVICES[0]), (True, False, SERVICES[0]), (True, True, SERVICES[1])])
def test_time_wait_tuple_is_reused_without_a_process(testbed, has_rfc1337, has_firewall, service):
    if has_firewall:
        replace_ruleset(testbed, STATEFUL)
    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", int(has_rfc1337))
    testbed.start_application("echo-once")
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(service), "the filter's cookies")
    with testbed.connect(service, FIRST_CLIENT_PORT) as client:
        check_echo(client)
        assert client.recv(1) == b""
    wait_until(lambda: testbed.server.run_command("ss", "-Htn", "state", "time-wait",
                                                  f"dport = :{FIRST_CLIENT_PORT}"))
    testbed.node.stop(signal.SIGKILL)
    client = testbed.connect(service, FIRST_CLIENT_PORT)
    if has_rfc1337:  # only the process removes such a socket
        testbed.start_server()
    check_echo(client)


@with_and_without_nat
@pytest.mark.parametrize("mode", [STOCK, FILTER])
@pytest.mark.parametrize("is_filter_removed", [False, True], ids=["by_cookie", "by_linux"])
def test_tuple_of_a_reset_or_abandoned_connection_is_reused(testbed, nat, is_filter_removed):
    def request_echo(service, port):
        client = connect(testbed, service, port, options=[RESET_ON_CLOSE], timeout_s=8)
        check_echo(client)
        time.sleep(SETTLING_TIME_S)  # for its delayed ACK
        (close_silently if port % 4 < 2 else socket.socket.close)(client)

    with run_service(testbed, STATEFUL + nat):
        run_clients(request_echo, 4)
        if is_filter_removed and testbed.mode == "filter":
            testbed.remove_filter()
        run_clients(request_echo, 4)


@with_and_without_nat
@pytest.mark.parametrize("mode", [STOCK, "always"])
def test_packet_steering_on_loopback_reorders_no_handshake(testbed, nat):
    mask = f"{sum(1 << cpu for cpu in os.sched_getaffinity(0) if cpu < 32):x}"
    script = f"mount -t sysfs none /sys && echo {mask} > /sys/class/net/lo/queues/rx-0/rps_cpus"
    testbed.server.run_command("unshare", "--mount", "sh", "-c", script)
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
    with run_service(testbed, RULESETS["anti_spoofing"] + nat):
        client_count = len(serve_clients(testbed, 30, size=100))
    assert get_rule_counts(testbed) == {"connections": client_count, "strays": 0}


@pytest.mark.slow
@without_cookies
def test_port_that_the_firewall_hides_does_not_look_open(testbed):
    def expect_timeout(service, _):
        with pytest.raises(TimeoutError):
            testbed.connect(service, timeout_s=REFUSAL_TIMEOUT_S)

    replace_ruleset(testbed, make_chain("iif != lo drop"))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    run_clients(expect_timeout)


@pytest.mark.parametrize("mode", [STOCK, "auto", "always"])  # an unready server has no filter
@pytest.mark.parametrize("is_added_later", [pytest.param(False, id="before_start", marks=pytest.mark.slow),
                                            pytest.param(True, id="after_start")])
def test_published_port_reaches_the_container(testbed, is_added_later):
    """As with Docker: a DNAT rule forwards the port, and a proxy listens on it."""
    proxy = testbed.start_application()
    application = testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    if is_added_later:
        testbed.start_syntick()
    load_ruleset(testbed.server, PUBLISHED_PORT)
    if is_added_later:
        testbed.follow_readiness()
    else:
        testbed.start_syntick(may_be_unready=True)
    client_count = len(run_clients(testbed.request_echo))
    assert (len(proxy.peers), len(application.peers)) == (0, client_count)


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


@pytest.mark.parametrize("mode", [STOCK, "always"])
def test_early_segment_draws_no_reset_through_a_stateful_firewall(relayed_testbed):
    def drop_first_two_segments(segment):
        if segment.is_syn or not segment.is_to_server:
            return 0
        segment_counts[segment.client_port] += 1
        return 0 if segment_counts[segment.client_port] > 2 else DROP

    testbed, segment_counts = relayed_testbed, collections.Counter()
    testbed.relay.rule = drop_first_two_segments
    with run_service(testbed, make_chain("ct state invalid drop")):
        run_clients(lambda service, port: check_echo(connect(testbed, service, port), 3000))
