"""Changes to the server of a RoutedHost, for both address families. Stock Linux serves clients after each.

A feature takes the test bed. Those in OBSTACLES return a function that undoes the change.
"""

import contextlib
import os
import socket

from drivers.guest import is_in_guest
from support.foreign_programs import TCX_NEXT, attach_marking_program
from support.kernel_host import ETH_P_ALL, INTERFACE, SELF_TEST_ADDRESSES, SERVICE_PORT
from support.processes import run_command
from support.routed_host import (CONTAINER_PORT, FLOODED_BACKLOG, PUBLISHED_PORT, SERVICE_ADDRESSES,
                                 load_ruleset)
from support.waiting import wait_until

IP_PROTOCOLS = (0x0800, 0x86dd)
REDIRECT_PORT, PROXY_PORT, REWRITTEN_PORT = 8001, 8002, 8003
IP_TRANSPARENT = (socket.SOL_IP, socket.IP_TRANSPARENT, 1)
# On Linux 6.12, a completion keeps its request socket on the way through a bridge or a shaper.
IS_SECOND_DEVICE_SUPPORTED = os.uname().release.startswith("6.12.")
SKIP_STATIC_CHECKS = {"SYNTICK_SKIP_STATIC_CHECKS": "1"}


def add_chain(testbed, table, hook, rules, priority=0, kind="filter"):
    load_ruleset(testbed.server, f"table inet {table} {{ chain {hook}_rules {{ "
                                 f"type {kind} hook {hook} priority {priority}; {rules}; }}; }}")
    return lambda: load_ruleset(testbed.server, f"delete table inet {table}")


def open_packet_sockets(testbed, protocols=IP_PROTOCOLS, is_bound=True):
    sockets = testbed.enter_context(contextlib.ExitStack())
    for protocol in protocols:
        packet_socket = sockets.enter_context(
            testbed.server.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(protocol)))
        if is_bound:
            packet_socket.bind((INTERFACE, protocol))
    return sockets.close


def open_unbound_packet_sockets(testbed):
    """An obstacle only since Linux 6.15, which delivers to these sockets after the IP layer."""
    return open_packet_sockets(testbed, is_bound=False)


def start_capture(testbed):
    open_packet_sockets(testbed, [ETH_P_ALL])


def add_ingress_shaper(testbed):
    testbed.server.run_ip("link add shaper0 up type ifb")
    testbed.server.run_command("tc", "-batch", "-", standard_input=(
        f"qdisc add dev {INTERFACE} ingress\n"
        f"filter add dev {INTERFACE} ingress u32 match u32 0 0 action mirred egress redirect dev shaper0\n"))
    return lambda: testbed.server.run_command("tc", "qdisc", "delete", "dev", INTERFACE, "ingress")


def add_transparent_proxy(testbed):
    testbed.start_application(port=PROXY_PORT, backlog=FLOODED_BACKLOG, options=[IP_TRANSPARENT])
    return add_chain(testbed, "proxy", "prerouting",
                     f"iif {INTERFACE} tcp dport {SERVICE_PORT} tproxy to :{PROXY_PORT}", -50)


def publish_container_port(testbed):
    testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    load_ruleset(testbed.server, PUBLISHED_PORT)
    return lambda: load_ruleset(testbed.server, "flush table inet ports")


def rewrite_port_without_conntrack(testbed):
    testbed.start_application(port=REWRITTEN_PORT, backlog=FLOODED_BACKLOG)
    add_chain(testbed, "rewrite", "output", f"tcp sport {REWRITTEN_PORT} tcp sport set {SERVICE_PORT}", 300)
    return add_chain(testbed, "rewrite", "prerouting",
                     f"iif {INTERFACE} tcp dport {SERVICE_PORT} tcp dport set {REWRITTEN_PORT}", -310)


def redirect_port(testbed):
    testbed.start_application(port=REDIRECT_PORT, backlog=FLOODED_BACKLOG)
    add_chain(testbed, "redirection", "prerouting", f"tcp dport {SERVICE_PORT} redirect to :{REDIRECT_PORT}",
              -90, "nat")


def add_masquerading(testbed):
    add_chain(testbed, "masquerading", "postrouting", "oifname unused0 masquerade", 100, "nat")


def add_default_deny_firewall(testbed):
    add_chain(testbed, "deny", "input",
              "iif lo accept; ct state established,related accept; meta l4proto icmpv6 accept; "
              f"tcp dport {{ {SERVICE_PORT}, {REDIRECT_PORT}-{REWRITTEN_PORT} }} ct state new "
              "tcp flags & (fin|syn|rst|ack) == syn accept; reject")


def ban_self_test_addresses(testbed, hook="input", priority=-10, verdict="reject"):
    ipv4_address, ipv6_address = SELF_TEST_ADDRESSES
    return add_chain(testbed, "bogons", hook,
                     f"meta l4proto tcp ip saddr {ipv4_address} {verdict}; "
                     f"meta l4proto tcp ip6 saddr {ipv6_address} {verdict}", priority)


def reset_self_test_addresses(testbed):
    ban_self_test_addresses(testbed, verdict="reject with tcp reset")


def drop_bogons_before_nat(testbed):
    return ban_self_test_addresses(testbed, "prerouting", -300, "drop")


def add_conntrack_zone(testbed):
    for hook in ("prerouting", "output"):
        delete_table = add_chain(testbed, "zones", hook, "ct zone set 5", -290)
    return delete_table


def enable_strict_reverse_path_filter(testbed):
    testbed.server.set_sysctl("net.ipv4.conf.all.rp_filter", 1)
    add_chain(testbed, "paths", "prerouting", "fib saddr . iif oif missing drop", -280)


def harden_sysctls(testbed):
    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", 1)
    testbed.server.set_sysctl("net.ipv4.tcp_sack", 0)


def add_marking_program(testbed):
    attach_marking_program(testbed.server, INTERFACE, 7, TCX_NEXT)


def move_addresses_to_macvlan(testbed):
    """As keepalived's `use_vmac` does."""
    mac_address = "00:00:5e:00:01:07"
    testbed.server.run_ip(f"link add vrrp7 link {INTERFACE} address {mac_address} up type macvlan")
    testbed.server.set_sysctl("net.ipv4.conf.vrrp7.rp_filter", 2)
    testbed.server.set_sysctl(f"net.ipv4.conf.{INTERFACE}.promote_secondaries", 1)
    testbed.server.add_addresses(INTERFACE, "192.0.2.2/24", "2001:db8::2/64")
    testbed.server.add_addresses("vrrp7", *SERVICE_ADDRESSES)
    for address, prefix_length in zip(SERVICE_ADDRESSES, (24, 64)):
        testbed.server.run_ip(f"address delete {address}/{prefix_length} dev {INTERFACE}")
        testbed.gateway.run_ip(f"neighbour replace {address} lladdr {mac_address} dev {INTERFACE}")


def set_bridge_netfilter(testbed, value):
    if value and is_in_guest():
        run_command("/sbin/modprobe", "br_netfilter")  # Debian's kernels do not load it on demand
    for variant in ("iptables", "ip6tables"):
        with contextlib.nullcontext() if value else contextlib.suppress(FileNotFoundError):
            testbed.server.set_sysctl(f"net.bridge.bridge-nf-call-{variant}", value)


def stack_interface(testbed, *commands):
    """INTERFACE becomes port0, and the `ip` commands create a new INTERFACE above it."""
    testbed.server.run_ip(f"address flush dev {INTERFACE}", f"link set {INTERFACE} down",
                          f"link set {INTERFACE} name port0", *commands, "link set port0 up")
    testbed.gateway.run_ip(f"address flush dev {INTERFACE}")
    testbed.configure_addresses(INTERFACE)
    # Linux may apply a carrier change 1 s late.
    wait_until(lambda: "state UP" in testbed.server.run_command("ip", "link", "show", "dev", INTERFACE) and
               "state disabled" not in testbed.server.run_command("bridge", "link", "show"), "a carrier")


def move_server_to_bridge(testbed, calls_iptables=0):
    stack_interface(testbed, f"link add {INTERFACE} address 02:00:00:00:00:99 up type bridge",
                    f"link set port0 master {INTERFACE}")
    set_bridge_netfilter(testbed, calls_iptables)


# No cookie can open a connection after these. The values are part of the server's explanation.
OBSTACLES = {
    open_packet_sockets: "a packet socket for ETH_P_IP",
    add_ingress_shaper: "remove the ingress shaper",
    add_transparent_proxy: "TPROXY",
    publish_container_port: "--public-address",
    rewrite_port_without_conntrack: "rewrites the destination",
    add_conntrack_zone: "conntrack zone",
    ban_self_test_addresses: "accept that address",
    drop_bogons_before_nat: "accept that address",
}
SUPPORTED_FEATURES = [
    start_capture, redirect_port, add_masquerading, add_default_deny_firewall,
    enable_strict_reverse_path_filter, harden_sysctls, add_marking_program, move_addresses_to_macvlan]
if IS_SECOND_DEVICE_SUPPORTED:
    del OBSTACLES[add_ingress_shaper]
