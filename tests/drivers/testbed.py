"""A client, a router, a filter and a server. Either node is a guest on taps; the other is on a veth.

    client --- router --- server
                  \\--- filter
"""

import socket

from drivers.capture import SessionCapture
from drivers.guest import Card
from drivers.machine import get_script_command, start_guest_machine, start_namespace_machine
from harness.admin import DEFAULT_ADMIN_PORT
from harness.daemons import make_daemon_command
from harness.frames import prepare_filter_link
from harness.subnets import GATEWAY_NUMBER, get_subnet_addresses
from harness.testbed import Testbed
from support.kernel_host import check_echo, open_connection
from support.processes import SYNTICK, run_syntick
from support.waiting import wait_until

SERVICE_ADDRESSES = ("192.0.2.1", "2001:db8::1")
SERVICE_PORT = 443
SERVICES = (f"{SERVICE_ADDRESSES[0]}:{SERVICE_PORT}", f"[{SERVICE_ADDRESSES[1]}]:{SERVICE_PORT}")
MTU = 1500

_IGB = {"driver": "igb", "device": "igb"}
# Four queue pairs for two CPUs, so that virtio_net adds queues when a program is attached.
_VIRTIO = {"driver": "virtio_net", "device": "virtio-net-pci,mq=on,vectors=10", "tap_queue_count": 4}
# Only with iommu_platform does virtio_net offer zero-copy sockets.
_VIRTIO_IOMMU = {"driver": "virtio_net", "device": "virtio-net-pci,iommu_platform=on"}
# The guest's cards for each kind of link. Several cards form a bond.
LINK_CARDS = {"igb": [_IGB], "virtio": [_VIRTIO], "virtio_iommu": [_VIRTIO_IOMMU], "bond": [_IGB, _VIRTIO]}

_SUBNETS = {"server": 1, "filter": 2, "client": 3}
_ROUTER_MAC, _NODE_MAC = "02:00:00:00:00:fe", "02:00:00:00:00:01"
# Links whose card has no driver of Linux's. The guest's interface is then a TAP device.
DPDK_CARDS = {f"dpdk_{name}": [{"driver": "vfio-pci", "device": device, "mac_address": _NODE_MAC}]
              for name, device in (("virtio", _VIRTIO_IOMMU["device"]), ("igb", "igb"), ("e1000e", "e1000e"))}
_FAMILIES = ("-4", "-6")
_DIVERSION_TABLE = 100


def _configure_end(host, interface, role, is_router):
    """Address one end of the link `role`. Static neighbours keep address resolution out of the tests."""
    ends = [(_ROUTER_MAC, get_subnet_addresses(_SUBNETS[role], GATEWAY_NUMBER)),
            (_NODE_MAC, get_subnet_addresses(_SUBNETS[role]))]
    (mac, (ipv4, ipv6)), (peer_mac, peer_addresses) = ends if is_router else ends[::-1]
    host.run_ip(f"link set {interface} address {mac} up", f"address add {ipv4}/24 dev {interface}",
                f"address add {ipv6}/64 dev {interface} nodad",
                *(f"neighbour replace {peer} lladdr {peer_mac} dev {interface}" for peer in peer_addresses),
                *(f"route add default via {peer}" for peer in peer_addresses if not is_router))


class GuestTestbed(Testbed):
    """`machines`, `interfaces` and `router_interfaces` are keyed by role: "filter" or "server"."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.machines, self.interfaces, self.router_interfaces = {}, {}, {}

    def start_machines(self, kernel_name, link_kind, guest_role):
        run_syntick("keys", "init", "--keyring", self.directory / "keyring.toml")
        self.router = self.create_namespace()
        self.router.enable_forwarding()
        for family in ("ipv4", "ipv6"):
            self.router.set_sysctl(f"net.{family}.fib_multipath_hash_policy", 1)

        self.client = self.create_linked_namespace(self.router, "client", "eth0")
        # As on a wire, every frame is one segment with a finished checksum.
        self.client.run_command("ethtool", "-K", "eth0", "tx", "off")
        _configure_end(self.router, "client", "client", is_router=True)
        _configure_end(self.client, "eth0", "client", is_router=False)
        for role in ("filter", "server"):
            if role == guest_role:
                self._add_guest(role, kernel_name, link_kind)
            else:
                self._add_namespace(role)
            for interface in self.router_interfaces[role]:
                _configure_end(self.router, interface, role, is_router=True)
            _configure_end(self.machines[role], self.interfaces[role], role, is_router=False)
        self._route_services("server", "main", self.router_interfaces["server"])
        self.select_filter_ports(*self.router_interfaces["filter"])
        self._start_application()
        return self

    def _add_guest(self, role, kernel_name, link_kind):
        cards = [Card(tap=f"tap{index}", **options)
                 for index, options in enumerate((LINK_CARDS | DPDK_CARDS)[link_kind])]
        for card in cards:
            queues = "multi_queue" if card.tap_queue_count > 1 else ""
            # The long queue holds frames while the host does not schedule the guest.
            self.router.run_ip(f"tuntap add {card.tap} mode tap vnet_hdr {queues}",
                               f"link set {card.tap} txqueuelen 20000")
        guest = self.enter_context(start_guest_machine(self.directory, kernel_name, self.router, cards))
        interface = "eth0"
        if link_kind in DPDK_CARDS:
            guest.run_ip(f"tuntap add {interface} mode tap")
        if len(cards) > 1:
            # The router balances flows over the taps, as a switch with a static port channel does.
            interface = "bond1"
            guest.run_ip(f"link add {interface} type bond mode balance-xor xmit_hash_policy layer3+4",
                         *(f"link set eth{index} master {interface}" for index in range(len(cards))))
        guest.run_ip("link set eth0 up")
        self.machines[role], self.interfaces[role] = guest, interface
        self.router_interfaces[role] = [card.tap for card in cards]

    def _add_namespace(self, role):
        namespace = self.create_linked_namespace(self.router, role, "eth0")
        prepare_filter_link(self.router, role, namespace, "eth0")
        self.machines[role] = self.enter_context(start_namespace_machine(self.directory, namespace))
        self.interfaces[role], self.router_interfaces[role] = "eth0", [role]

    def _route_services(self, role, table, interfaces):
        for service_address, gateway in zip(SERVICE_ADDRESSES, get_subnet_addresses(_SUBNETS[role])):
            hops = " ".join(f"nexthop via {gateway} dev {name}" for name in interfaces)
            self.router.run_ip(f"route replace {service_address} table {table} {hops}")

    def select_filter_ports(self, *interfaces):
        """Divert over these of the router's interfaces, as a switch does when a port channel changes."""
        self._route_services("filter", _DIVERSION_TABLE, interfaces)

    def _start_application(self):
        server = self.machines["server"]
        server.run_ip(*(f"address add {address} dev lo" for address in SERVICE_ADDRESSES))
        server.start_process("application", *get_script_command("echo_server.py"), SERVICE_PORT)
        wait_until(lambda: server.run_command("ss", "-Htln", f"sport = :{SERVICE_PORT}"), "the listener")

    def wait_for_carrier(self, role):
        """A driver may reset its link when the first XDP program is attached."""
        def has_carrier():
            links = self.machines[role].run_command("ip", "-brief", "link", "show", "up").splitlines()
            return all("LOWER_UP" in link for link in links)

        wait_until(has_carrier, f"the carrier of the {role}")

    def make_node_command(self, role, configuration="", interface=None):
        """`syntick filter` or `syntick server`, with the TOML text `configuration` as its file."""
        machine = self.machines[role]
        (machine.directory / f"{role}.toml").write_text(configuration)
        return make_daemon_command(SYNTICK, role, interface or self.interfaces[role],
                                   machine.shared_directory / "keyring.toml", SERVICES,
                                   "--config", machine.shared_directory / f"{role}.toml",
                                   admin_endpoint=f"127.0.0.1:{DEFAULT_ADMIN_PORT}")

    def start_node(self, role, *arguments, configuration="", wait_for_ready=True):
        command = self.make_node_command(role, configuration)
        node = self.machines[role].start_process(role, *command, *arguments)
        if wait_for_ready:
            node.wait_until_ready()
            self.wait_for_carrier(role)
        return node

    def set_diversion(self, is_diverted):
        """Insert or remove the filter."""
        for family in _FAMILIES:
            self.router.run_command("ip", family, "rule", "add" if is_diverted else "delete", "iif", "client",
                                    "lookup", _DIVERSION_TABLE)

    def capture_sessions(self):
        return SessionCapture(self.router, self.router_interfaces["filter"])

    def connect(self, address):
        return open_connection(self.client, (address, SERVICE_PORT),
                               options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])

    def check_connections(self, count_per_family=20):
        """Open connections over IPv4 and IPv6, exchange data on each, and return their number."""
        for address in SERVICE_ADDRESSES * count_per_family:
            with self.connect(address) as connection:
                check_echo(connection)
        return len(SERVICE_ADDRESSES) * count_per_family
