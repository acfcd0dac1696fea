"""The switch that carries the Linux servers' feeds and forwarded packets, beside the lab's router.

Each machine has one, and trunks join them.
"""
import ipaddress

from harness.host import get_binary
from harness.namespace import Namespace, add_veth
from harness.supervisor import Supervisor, format_options
from harness.testbed import Testbed
from runner.placement import Machine
from runner.records import RunSettings

PEER_INTERFACE = "peer0"
TRUNK_INTERFACE = "trunk"
# Holds a snapshot's first windows for every remote subscriber.
TRUNK_QUEUE_LENGTH = 32_767
# Apart from the link subnets of harness/subnets.py, and large enough for any fleet.
PEER_NETWORK = ipaddress.ip_network("198.19.224.0/19")


def get_peer_address(server_index: int) -> str:
    return str(PEER_NETWORK[server_index + 1])


def _get_mac_address(server_index: int) -> str:
    """The same as in lab/src/peer_trunk/peer_trunk.cpp."""
    return f"02:02:00:00:{server_index >> 8:02x}:{server_index & 0xFF:02x}"


class PeerNetwork:
    """Its MTU is 1,500, so a full segment is forwarded in two packets."""

    def __init__(self, testbed: Testbed, server_count: int) -> None:
        self._server_count = server_count
        self._cut_indexes: set[int] = set()
        self._switch = testbed.create_namespace()
        self._switch.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)
        self._switch.run_ip("link add switch type bridge mcast_snooping 0", "link set switch up")

    def connect_server(self, server_index: int, host: Namespace) -> None:
        add_veth(self._switch, f"server{server_index}", host, PEER_INTERFACE)
        host.set_sysctl(f"net.ipv6.conf.{PEER_INTERFACE}.disable_ipv6", 1)
        host.run_ip(f"link set {PEER_INTERFACE} address {_get_mac_address(server_index)}")
        host.add_addresses(PEER_INTERFACE, f"{get_peer_address(server_index)}/{PEER_NETWORK.prefixlen}")
        # All namespaces share one limit of 1,024 learned neighbours, which 33 servers would exceed.
        host.run_ip(*(
            f"neighbour replace {get_peer_address(index)} lladdr {_get_mac_address(index)} "
            f"dev {PEER_INTERFACE}" for index in range(self._server_count)
        ))
        self._switch.run_ip(f"link set server{server_index} master switch")

    async def start_trunk(self, supervisor: Supervisor, settings: RunSettings, machine: Machine) -> None:
        machines, lab = settings.inventory.machine, settings.scenario.lab
        options = {
            "listen": machine.get_trunk_endpoint(),
            "namespace": self._switch.path,
            "interface": TRUNK_INTERFACE,
            "first-node": get_peer_address(0),
            "trunk": [
                *(item.get_trunk_endpoint() for item in machines for _ in range(item.servers)),
                *(item.get_trunk_endpoint() for item in machines for _ in range(item.filters)),
            ],
            "flush-interval-us": lab.trunk_round_us,
            "packets-per-datagram": lab.packets_per_datagram,
            "bundle-size": lab.bundle_size,
            "datagrams-per-send": lab.datagrams_per_send,
        }
        command = [get_binary("syntick-lab"), "peer-trunk", *format_options(options)]
        process = await supervisor.start_process("peer-trunk", "peer-trunk", command)
        await process.wait_for_event("listening")
        self._switch.run_ip(f"link set {TRUNK_INTERFACE} txqueuelen {TRUNK_QUEUE_LENGTH} master switch up")

    def set_partitioned(self, server_indexes: list[int], is_partitioned: bool) -> None:
        """By rules, because a change of a link would wait for the kernel's RTNL lock, and be late."""
        (self._cut_indexes.update if is_partitioned else self._cut_indexes.difference_update)(server_indexes)
        rules = "".join(
            f"{side} server{index} drop;" for index in self._cut_indexes for side in ("iifname", "oifname")
        )
        table = f"table bridge cuts {{ chain cuts {{ type filter hook forward priority 0; {rules} }}; }}"
        self._switch.run_command("nft", "--file", "-", standard_input=f"flush ruleset\n{table}\n")
