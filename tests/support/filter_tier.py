"""The namespace lab on the shipped routing files, with several filters behind a switch."""

import contextlib
import json
import os
import random

from harness.frames import FrameFlood, accept_xdp_frames, prepare_filter_link
from harness.plans import make_flood_plan
from harness.processes import run_command
from harness.subnets import GATEWAY_NUMBER, get_subnet_prefixes
from harness.testbed import Testbed
from linux.attempts import SocketClients
from linux.fleet import Fleet, Node
from linux.network import (FILTER_LINK, FLOOD_PREFIXES, GENERATOR_INTERFACE, NODE_INTERFACE, SERVICES,
                           Network, configure_host)
from support.processes import SYNTICK_LAB
from support.waiting import wait_until
from support.watch import WatchProcess

# What the router forwards, as nftables matches.
FORWARDED_SEGMENTS = 'iifname "filters" oifname "servers"'
FILTER_SYN_ACKS = 'iifname "filters" tcp flags == syn|ack'


def read_log(launcher, name):
    return launcher.get_log_path(name).read_text()


class SwitchedNetwork(Network):
    def _add_host(self, gateway, gateway_interface, *arguments, **options):
        if gateway_interface != "filters":
            return super()._add_host(gateway, gateway_interface, *arguments, **options)
        self._add_bridge("filters", "address 02:00:00:00:02:fe")
        self.router.add_addresses("filters", *get_subnet_prefixes(FILTER_LINK, GATEWAY_NUMBER))
        return self.add_filter(1)

    def _accept_filter_frames(self):
        """add_filter() does it for each port of the bridge."""

    def add_filter(self, number):
        port = f"filter{number}"
        namespace = self.create_linked_namespace(self.router, port, NODE_INTERFACE)
        self.router.run_ip(f"link set {port} master filters")
        prepare_filter_link(self.router, port, namespace, NODE_INTERFACE)
        accept_xdp_frames(self.router, port)
        return configure_host(namespace, NODE_INTERFACE, FILTER_LINK, number)


class SwitchedFleet(Fleet):
    def __init__(self, network, launcher, directory, filter_count, filter_arguments, has_peers):
        super().__init__(network, launcher, directory, None, filter_arguments, has_peers)
        self.filters = [self.filter]
        for number in range(2, filter_count + 1):
            name, host = f"filter{number}", network.add_filter(number)
            self.filters.append(Node(name, "filter", host, launcher, directory, filter_arguments))
        self.nodes = [*self.filters, *self.servers]
        self._write_inventory()
        self._write_ssh()
        self.create_keyring()
        self.start_daemons()


class FilterTier(Testbed):
    """The commands run on the router. No filter is inserted at first."""

    def start_fleet(self, log_directory, directory, filter_count=1, server_count=2, filter_arguments=(),
                    has_peers=False):
        self.network = self.enter_context(SwitchedNetwork(server_count))
        self._log_directory, self.directory = log_directory, directory
        self.fleet = SwitchedFleet(self.network, self.launcher, directory, filter_count, filter_arguments,
                                   has_peers)
        self._inventory = self.fleet.inventory_path.read_text()
        for node in self.fleet.nodes:
            node.wait_until_ready()
        self.router = self.fleet.router
        # Only the command under test may change a route, and BFD would after a stall of 150 ms.
        configuration = self.router.configuration
        configuration.write_text(configuration.read_text().replace("rx interval 10 ms", "rx interval 200 ms"))
        self.router.reload_speaker()
        wait_until(lambda: self.router.count_bgp_sessions() == len(self.fleet.nodes), "every BGP session")
        self.router.wait_for_server_count(server_count)

    def set_inventory_keys(self, **keys):
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        self.fleet.inventory_path.write_text(lines + self._inventory)

    def start_clients(self, connection_rate):
        self.network.clients.namespace.cpus = [random.choice(list(os.sched_getaffinity(0)))]
        return SocketClients(self.launcher, self.network.clients.namespace, self.directory, connection_rate)

    @contextlib.contextmanager
    def run_flood(self, kind, packet_rate):
        plan = make_flood_plan(SERVICES[:1], 60, {kind: packet_rate}, ipv6_fraction=0,
                               source_prefixes=FLOOD_PREFIXES)
        with FrameFlood(self.network.flood.namespace, SYNTICK_LAB, plan, "--interface", GENERATOR_INTERFACE,
                        "--gateway-mac", self.network.router.get_mac_address("flood")) as flood:
            flood.start_flood()
            yield

    def make_command(self, *arguments):
        return self.router.namespace.wrap_command(*self.fleet.get_syntick_command(*arguments))

    def run_text(self, *arguments, **options):
        return run_command(*self.make_command(*arguments), **options).stdout

    def run_json(self, *arguments, **options):
        return json.loads(self.run_text(*arguments, "--json", **options))

    def start_watch(self, name="watch"):
        return WatchProcess(self.make_command("watch"), self.directory, name)

    @contextlib.contextmanager
    def add_rule(self, namespace, hook, rule, table="fault"):
        """`hook` is the type and hook of the rule's chain, such as "filter hook input"."""
        rules = f"table inet {table} {{ chain fault {{ type {hook} priority 0; {rule}; }}; }}\n"
        namespace.run_command("nft", "--file", "-", standard_input=rules)
        try:
            yield
        finally:
            namespace.run_command("nft", f"delete table inet {table}")

    def drop_packets(self, match):
        return self.add_rule(self.router.namespace, "filter hook forward", f"{match} drop")
