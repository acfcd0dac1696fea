"""Servers with `peer` behind a router that has only plain ECMP, and clients in a namespace of their own.

    clients --- router --- server 0, server 1, ...      (subnet 100; subnets 1, 2, ...)

Every server has the service addresses on its loopback device, a strict reverse-path filter, and an echo
application. All links have an MTU of 1,500.
"""

import os
import signal
import socket

from harness.admin import parse_endpoint
from harness.daemons import make_daemon_command
from harness.frames import prepare_filter_link
from harness.subnets import get_subnet_addresses
from harness.testbed import Testbed
from support.daemons import reload_node, write_config
from support.foreign_programs import attach_xdp_program
from support.kernel_host import (INTERFACE, SERVICE_PORT, SERVICES, Application, close_listener, get_family,
                                 open_connection, open_listener, receive_exactly)
from support.processes import SYNTICK, run_syntick
from support.routed_host import (CONTAINER_PORT, CONTAINER_SERVICES, CONTAINER_SUBNET, PUBLISHED_PORT,
                                 load_ruleset)
from support.waiting import TIMEOUT_S, wait_until

CLIENT_SUBNET = 100
CLIENT_ADDRESSES = get_subnet_addresses(CLIENT_SUBNET)
SERVICE_ADDRESSES = [parse_endpoint(service)[0] for service in SERVICES]
PEER_PORT = 9768
KEEPALIVES = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1), (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
              (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1), (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 60)]
STATEFUL_FIREWALL = f"""table inet host {{ chain input {{ type filter hook input priority 0; policy drop;
  ct state invalid drop; ct state established,related accept; meta l4proto ipv6-icmp accept; iif lo accept;
  tcp dport {{ {SERVICE_PORT}, {PEER_PORT} }} tcp flags & (syn | ack) == syn accept; }}; }}"""


def check_sessions(sessions, size=100):
    """All sessions send before any receives, so that their retransmissions overlap."""
    messages = [os.urandom(size) for _ in sessions]
    for session, message in zip(sessions, messages):
        session.sendall(message)
    for session, message in zip(sessions, messages):
        assert receive_exactly(session, size) == message


class PeerServer:
    def __init__(self, fleet, index):
        self._fleet = fleet
        self.router_interface = f"server{index}"
        self.namespace = fleet.create_routed_namespace(fleet.router, self.router_interface, INTERFACE,
                                                       index + 1)
        self.addresses = get_subnet_addresses(index + 1)
        self.config_path = fleet.directory / f"server{index}.toml"
        self.node = self.container = None
        self.namespace.set_sysctl("net.ipv4.conf.all.rp_filter", 1)
        self.namespace.add_addresses("lo", f"{SERVICE_ADDRESSES[0]}/32", f"{SERVICE_ADDRESSES[1]}/128")
        self.listener = open_listener(fleet, self.namespace, SERVICE_PORT, 1024)
        self.application = Application(self.listener, "echo")

    def enable_xdp(self):
        prepare_filter_link(self._fleet.router, self.router_interface, self.namespace, INTERFACE)
        attach_xdp_program(self._fleet.router, self.router_interface)

    def replace_listener(self, port=SERVICE_PORT, backlog=1024):
        close_listener(self.listener)
        self.listener = open_listener(self._fleet, self.namespace, port, backlog)

    def redirect_port(self):
        self.replace_listener(CONTAINER_PORT)
        self.application = Application(self.listener, "echo")
        load_ruleset(self.namespace, f"""table inet ports {{ chain translate {{
            type nat hook prerouting priority dstnat;
            tcp dport {SERVICE_PORT} redirect to :{CONTAINER_PORT}; }}; }}""")

    def publish_port(self):
        close_listener(self.listener)
        self.container = self._fleet.create_routed_namespace(self.namespace, "containers", INTERFACE,
                                                             CONTAINER_SUBNET)
        self.application = Application(open_listener(self._fleet, self.container, CONTAINER_PORT), "echo")
        load_ruleset(self.namespace, PUBLISHED_PORT)

    def start_container_daemon(self):
        with self.container.enter():
            self._fleet.nodes.start_command(*make_daemon_command(
                SYNTICK, "server", INTERFACE, self._fleet.keyring_path, CONTAINER_SERVICES,
                *(f"--public-address={service}" for service in SERVICES)))

    def write_options(self, **options):
        """An empty list removes its key."""
        options = self._fleet.options | options
        write_config(self.config_path, **{key: value for key, value in options.items() if value != []})

    def start_daemon(self, environment=None, **options):
        self.write_options(**options)
        with self.namespace.enter():
            self.node = self._fleet.nodes.start_command(SYNTICK, "server", "--config", self.config_path,
                                                        environment=environment, wait_for_ready=False)

    def kill_daemon(self):
        self.node.stop(signal.SIGKILL)

    def reload_options(self, **options):
        """Return why the server refused them, or an empty string."""
        self.write_options(**options)
        with self.namespace.enter():
            return reload_node(self.node)

    def run_syntick(self, *arguments, **options):
        with self.namespace.enter():
            return run_syntick(*arguments, **options)

    def is_ready(self):
        with self.namespace.enter():
            return self.node.is_ready()

    def get_status(self):
        with self.namespace.enter():
            return self.node.get_status()

    def get_directory(self):
        return self.get_status()["directory"]

    def get_peer(self, other):
        """What this server knows about `other`."""
        peers = self.get_directory()["peers"]
        return next((peer for name, peer in peers.items() if parse_endpoint(name)[0] in other.addresses), {})

    def count_packets(self, event):
        return self.get_status()["counters"]["forwarding"][event]

    def count_decisions(self, reason):
        return self.get_status()["counters"]["admission_decisions"][reason]

    def set_isolation(self, is_isolated):
        for family in ("-4", "-6"):
            self._fleet.router.run_command("ip", family, "rule", "add" if is_isolated else "delete",
                                           "iif", self.router_interface, "blackhole")
        self._fleet.router.set_link_loss(self.router_interface, is_isolated)

    def destroy_connections(self):
        self.namespace.run_command("ss", "--kill", "--tcp", "state", "connected", f"sport = :{SERVICE_PORT}")


class PeerFleet(Testbed):
    def __init__(self, nodes, keyring_path, server_count=3, peer_family=4):
        super().__init__()
        self.nodes = nodes
        self.keyring_path = keyring_path
        self.router = self.create_namespace()
        for family in ("ipv4", "ipv6"):
            self.router.set_sysctl(f"net.{family}.fib_multipath_hash_fields", 0x37)
            self.router.set_sysctl(f"net.{family}.fib_multipath_hash_policy", 3)
        self.clients = self.create_routed_namespace(self.router, "clients", INTERFACE, CLIENT_SUBNET)
        self.servers = [PeerServer(self, index) for index in range(server_count)]
        self.options = {"interface": INTERFACE, "service": SERVICES, "keyring": str(keyring_path),
                        "admin_listen": "127.0.0.1:0", "directory_size_mib": 2,
                        "peer": [server.addresses[peer_family == 6] for server in self.servers]}
        self.set_next_hops(*self.servers)

    def start_daemons(self, **options):
        self.options |= options
        for server in self.servers:
            server.start_daemon()
        self.wait_until_complete()

    def wait_until_complete(self, *servers):
        for server in servers or self.servers:
            # A host whose port is published always names its container's server as a problem.
            wait_until(lambda: server.container or server.is_ready(), "a ready server")
        for server in servers or self.servers:
            wait_until(lambda: server.get_directory()["is_complete"], "a complete directory")

    def set_next_hops(self, *servers):
        """Plain ECMP: another list, or another order, moves flows."""
        self.router.run_ip(*(f"route replace {address} " + " ".join(f"nexthop via {server.addresses[family]}"
                                                                    for server in servers)
                             for family, address in enumerate(SERVICE_ADDRESSES)))

    def connect(self, service, source_port=0, options=()):
        if source_port == 0:
            return self.enter_context(open_connection(self.clients, parse_endpoint(service), options=options))
        session = self.enter_context(self.clients.create_socket(get_family(parse_endpoint(service)[0])))
        session.settimeout(TIMEOUT_S)
        session.bind(("", source_port))
        session.connect(parse_endpoint(service))
        return session

    def open_sessions(self, count=20):
        """Half of them are IPv6."""
        sessions = [self.connect(SERVICES[index % 2]) for index in range(count)]
        check_sessions(sessions)
        return sessions

    def wait_for_entries(self, reader, owner, count):
        wait_until(lambda: reader.get_peer(owner).get("entries", 0) >= count, f"{count} entries of a peer")

    def count_connections(self):
        return sum(len(server.application.peers) for server in self.servers)

    def count_sockets(self):
        return sum(len(server.namespace.run_command("ss", "-Htn", "state", "established",
                                                    f"sport = :{SERVICE_PORT}").splitlines())
                   for server in self.servers)

    def count_packets(self, event):
        return sum(server.count_packets(event) for server in self.servers)
