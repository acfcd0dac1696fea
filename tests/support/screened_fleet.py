"""A PeerFleet with a DPDK filter on the router, which reads the servers' feeds through its TAP device."""

import random
import signal
import socket

from harness.daemons import write_config
from harness.frames import prepare_filter_link
from harness.subnets import configure_subnet, get_subnet_addresses
from support.daemons import reload_node
from support.dpdk import DROP_RULES, PORT_INTERFACE, SYNTICK_DPDK, TAP_INTERFACE, format_veth_port
from support.forged_packets import forge_segments
from support.kernel_host import get_family
from support.peer_fleet import SERVICE_ADDRESSES, PeerFleet
from support.routed_host import FORGED_NETWORKS, load_ruleset
from support.waiting import wait_until

FILTER_SUBNET = 50
FILTER_ADDRESSES = get_subnet_addresses(FILTER_SUBNET)
FILTER_TABLE = 100
FORGED_COUNT = 256
ACK, RST = 0x10, 0x04


class ScreenedFleet(PeerFleet):
    """The filter screens from the first burst of forged segments until the test ends."""

    def __init__(self, nodes, keyring_path, **options):
        super().__init__(nodes, keyring_path, **options)
        self.filter = None
        self._filter_config_path = self.directory / "filter.toml"
        self.filter_host = host = self.create_linked_namespace(self.router, "filter", PORT_INTERFACE)
        prepare_filter_link(self.router, "filter", host, PORT_INTERFACE)
        host.run_ip(f"tuntap add {TAP_INTERFACE} mode tap",
                    f"link set {TAP_INTERFACE} address {host.get_mac_address(PORT_INTERFACE)} up")
        load_ruleset(host, DROP_RULES)
        configure_subnet(FILTER_SUBNET, host, TAP_INTERFACE, self.router, "filter")
        self.router.run_ip(*(f"route add {address} via {gateway} table {FILTER_TABLE}"
                             for address, gateway in zip(SERVICE_ADDRESSES, FILTER_ADDRESSES)))
        load_ruleset(self.router, f"""table inet leaks {{ counter leaks {{}}; chain count {{
            type filter hook forward priority 0; iif filter ip saddr {FORGED_NETWORKS[0]} counter name leaks;
            iif filter ip6 saddr {FORGED_NETWORKS[1]} counter name leaks; }}; }}""")
        self._forged_packets = [*forge_segments(FORGED_COUNT // 2, ACK),
                                *forge_segments(FORGED_COUNT // 2, RST)]
        random.shuffle(self._forged_packets)

    def _write_filter_options(self, **options):
        options = {key: self.options[key] for key in ("service", "keyring", "admin_listen", "peer")} | {
            "interface": TAP_INTERFACE, "dpdk_port": format_veth_port(PORT_INTERFACE), "workers": 1,
            "directory_size_mib": 2, "screening_rate": 1, "standby_hold_s": 3600} | options
        write_config(self._filter_config_path,
                     **{key: value for key, value in options.items() if value != []})

    def start_filter(self, **options):
        self._write_filter_options(**options)
        with self.filter_host.enter():
            self.filter = self.nodes.start_command(SYNTICK_DPDK, "filter", "--config",
                                                   self._filter_config_path)

    def kill_filter(self):
        self.filter.stop(signal.SIGKILL)

    def reload_filter(self, **options):
        self._write_filter_options(**options)
        with self.filter_host.enter():
            assert reload_node(self.filter) == ""

    def insert_filter(self):
        for family in ("-4", "-6"):
            self.router.run_command("ip", family, "rule", "add", "iif", "clients", "table", FILTER_TABLE)

    def get_filter_status(self):
        with self.filter_host.enter():
            return self.filter.get_status()

    def get_screening(self):
        return self.get_filter_status()["screening"]

    def wait_for_state(self, *states, **options):
        wait_until(lambda: self.get_screening()["state"] in states, f"the state {states}", **options)

    def count_unknown_segments(self):
        """Those that the filter has dropped, or has passed only by its budget."""
        counters = self.get_filter_status()["counters"]
        return counters["packets"]["screened"] + counters["screening"]["budget"]

    def count_leaks(self):
        text = self.router.run_command("nft", "list", "counter", "inet", "leaks", "leaks")
        return int(text.split("packets")[1].split()[0])

    def send_forged_segments(self):
        """Return how many of FORGED_COUNT got past the filter. Every call sends the same ones."""
        def count_decided():
            return self.count_leaks() + self.get_filter_status()["counters"]["packets"]["screened"]

        old_leak_count, old_count = self.count_leaks(), count_decided()
        for address in SERVICE_ADDRESSES:
            family = get_family(address)
            with self.clients.create_socket(family, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
                for packet, destination in self._forged_packets:
                    if destination == address:
                        sender.sendto(packet, (address, 0))
        wait_until(lambda: count_decided() >= old_count + FORGED_COUNT, "a verdict on each forged segment")
        return self.count_leaks() - old_leak_count

    def start_screening(self):
        self.wait_for_state("ready", "screening")
        wait_until(lambda: self.get_screening()["problems"] == [], "current feeds")
        wait_until(lambda: self.send_forged_segments() <= 1, "a screened burst")
