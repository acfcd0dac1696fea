"""A connection opens although its tuple has no conntrack entry, or an incomplete one."""

import signal
import time

import pytest

from firewalls import load_firewall
from support.kernel_host import SERVICE_PORT, SERVICES, check_echo
from support.linux_clients import run_clients
from support.routed_host import CLIENT_ADDRESSES, FILTER, STOCK, load_ruleset
from support.waiting import wait_until

pytestmark = pytest.mark.root

ENTRY_TIMEOUT_S = 1
# Loses the segments that only conntrack gets, as a full backlog may. Linux's own handshake has none.
LOSS = f"""table inet loss {{ chain early {{ type filter hook prerouting priority raw;
  meta pkttype host accept
  ip daddr {CLIENT_ADDRESSES[0]} meta l4proto tcp drop; ip6 daddr {CLIENT_ADDRESSES[1]} meta l4proto tcp drop
}}; }}"""


@pytest.mark.parametrize("mode", [STOCK, pytest.param("always", marks=pytest.mark.guest), FILTER])
def test_time_wait_tuple_is_reused_without_the_process_unless_its_client_is_banned(testbed):
    def request_until_close(service, port):
        with testbed.connect(service, port) as client:
            check_echo(client)
            assert client.recv(1) == b""

    def expect_refusal(service, port):
        with pytest.raises(ConnectionError):
            request_until_close(service, port)

    def count_time_wait_sockets():
        output = testbed.server.run_command("ss", "-Htn", "state", "time-wait", f"sport = :{SERVICE_PORT}")
        return len(output.splitlines())

    load_firewall(testbed.server, "docker-ufw")
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_timeout_time_wait", ENTRY_TIMEOUT_S)
    testbed.start_application("echo-once")
    testbed.start_syntick()
    if testbed.node:
        testbed.node.process.send_signal(signal.SIGSTOP)
    for _ in range(2):
        client_count = len(run_clients(request_until_close))
        wait_until(lambda: count_time_wait_sockets() == client_count)
        time.sleep(ENTRY_TIMEOUT_S + 0.1)
    for program in ("iptables-legacy", "ip6tables-legacy"):  # a change of nftables would defer the clients
        rule = f"--wait -A INPUT -p tcp --syn --dport {SERVICE_PORT} -j REJECT --reject-with tcp-reset"
        testbed.server.run_command(program, *rule.split())
    run_clients(expect_refusal)
    if testbed.node:
        testbed.node.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("mode", [STOCK, "always", FILTER])
def test_connection_opens_after_a_loss_of_its_reconstructed_segments(testbed):
    load_firewall(testbed.server, "docker-ufw")
    load_ruleset(testbed.server, LOSS)
    testbed.start_application("echo")
    testbed.start_syntick()
    clients = [testbed.connect(service) for service in 5 * SERVICES]
    time.sleep(0.1)  # for the completions to arrive
    load_ruleset(testbed.server, "delete table inet loss")
    for client in clients:
        check_echo(client)
