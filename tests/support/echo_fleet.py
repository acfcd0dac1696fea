"""A router and servers with the routing examples and BIRD, and without syntick."""

import collections
import contextlib
import json
import socket
import subprocess
import threading
import time

from harness.admin import DEFAULT_ADMIN_PORT
from harness.waiting import TIMEOUT_S, wait_until
from linux.fleet import SERVICE_ROUTE, Server
from linux.network import SERVICE_ADDRESSES, SERVICE_PORT, SERVICES, WORKSTATION_ADDRESSES
from linux.router import EXAMPLE_DIRECTORY, Router
from linux.sessions import create_client_socket
from support.daemons import write_config


def read_log(launcher, name):
    return launcher.get_log_path(name).read_text()


def run_in_namespace(namespace, *command):
    return subprocess.run(namespace.wrap_command(*command), text=True, capture_output=True, timeout=TIMEOUT_S)


def get_bucket_gateways(router):
    """The gateways of the IPv4 buckets in their order, then those of the IPv6 buckets."""
    def query_ip(*arguments):
        return json.loads(router.namespace.run_command("ip", "-json", "nexthop", *arguments))

    gateways = {nexthop["id"]: nexthop.get("gateway") for nexthop in query_ip("show")}
    return sorted((gateways[entry["bucket"]["nhid"]] for entry in query_ip("bucket", "show")),
                  key=lambda gateway: ":" in gateway)


def get_moved_gateways(old_gateways, router):
    return {old for old, new in zip(old_gateways, get_bucket_gateways(router), strict=True) if old != new}


def flap_carrier(network, router):
    """A bridge has no carrier while none of its ports has."""
    # A busy RTNL lock prolongs the flap. After three ARP requests, stock Linux drops its half-open sockets.
    for server in network.servers:
        server.namespace.set_sysctl(f"net.ipv4.neigh.{server.interface}.mcast_solicit", 30)
    ports = [f"port{number}" for number in range(1, len(network.servers) + 1)]
    network.router.run_ip(*(f"link set {port} down" for port in ports))
    wait_until(lambda: not router.get_group_sizes(), "Linux has deleted the groups")
    time.sleep(1.2)
    network.router.run_ip(*(f"link set {port} up" for port in ports))


def write_services(server):
    write_config(config_path := server.directory / "server.toml", service=SERVICES)
    return config_path


class EchoServer(Server):
    """A server without syntick. Its application answers each byte with its name, on a dual-stack socket."""

    def start_application(self):
        self.host.namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
        with self.host.namespace.enter():
            self._listener = socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6,
                                                  dualstack_ipv6=True)
        threading.Thread(target=self._accept_clients, args=[self._listener], daemon=True).start()

    def close_listener(self):
        with contextlib.suppress(OSError):  # it is closed already
            self._listener.shutdown(socket.SHUT_RDWR)

    def _accept_clients(self, listener):
        with listener, contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._answer_client, args=[listener.accept()[0]], daemon=True).start()

    def _answer_client(self, client):
        with client, contextlib.suppress(OSError):
            while client.recv(1):
                client.sendall(self.name.encode())


class EchoFleet(contextlib.ExitStack):
    def __init__(self, network, launcher, directory):
        super().__init__()
        self._network = network
        self.router = Router(network.router, launcher, directory)
        self.router.start_daemons()
        self.servers = [EchoServer(f"server{index + 1}", "server", host, launcher, directory)
                        for index, host in enumerate(network.servers)]
        self.sessions = collections.defaultdict(list)  # by the server's name
        for server in self.servers:
            server.start_application()
            self.callback(server.close_listener)
            server.route_watcher = server.start_process(
                "route", SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT,
                "--config", write_services(server), "--keyring-timeout", 0)
        self.router.wait_for_group_size(len(self.servers))

    def open_sessions(self, attempt_count):
        """Return the number of attempts that each server answered, with None for the refused ones."""
        counts = collections.Counter()
        for index in range(attempt_count):
            with self._network.workstation.namespace.enter():
                client, service = create_client_socket(WORKSTATION_ADDRESSES[index % 2])
            self.enter_context(client).settimeout(TIMEOUT_S)
            try:
                client.connect(service)
            except ConnectionRefusedError:
                counts[None] += 1
                continue
            client.send(b"x")
            self.sessions[name := client.recv(100).decode()].append(client)
            counts[name] += 1
        return counts

    def check_sessions(self):
        for name, clients in self.sessions.items():
            for client in clients:
                client.send(b"x")
                assert client.recv(100).decode() == name

    def keep_sessions_busy(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self.check_sessions()
            time.sleep(0.1)

    def close_sessions(self, server, kept_count=0):
        while len(self.sessions[server.name]) > kept_count:
            self.sessions[server.name].pop().close()

    def use_every_bucket(self):
        """As a flood does, so that no bucket is idle."""
        for source_address, service_address in zip(WORKSTATION_ADDRESSES, SERVICE_ADDRESSES):
            family = socket.AF_INET6 if ":" in source_address else socket.AF_INET
            with self._network.workstation.namespace.create_socket(family, socket.SOCK_DGRAM) as sender:
                for port in range(1, 65536):
                    sender.sendto(b"", (service_address, port))
