"""The procedures of docs/deployment.md and docs/runbook.md behind BIRD and FRR, with plain ECMP and a hash
that covers the ingress port. No session ends, and no client fails."""

import collections

import pytest

from linux.fleet import Server
from linux.network import SERVICE_ADDRESSES, SERVICES
from linux.router import configure_router
from support.example_fleet import ExampleBed, request_name
from support.frr import ROUTER_CLASSES
from support.linux_clients import ClientStream
from support.processes import SYNTICK
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

CLIENT_RATE = 40
# A site's own configurations, from before syntick.
EXISTING_NODE = f"""
log stderr all;
include "host-bird.conf";
protocol device {{}}
protocol static {{ ipv4; route {SERVICE_ADDRESSES[0]}/32 blackhole; }}
protocol static {{ ipv6; route {SERVICE_ADDRESSES[1]}/128 blackhole; }}
protocol bgp {{ local as 64513; neighbor ROUTER as 64512; connect delay time 1;
               ipv4 {{ import none; export all; }}; ipv6 {{ import none; export all; }}; }}
"""
EXISTING_BIRD_SERVERS = """
protocol bgp site { local as 64512; neighbor range 198.18.1.0/24 as 64513; dynamic name "site"; direct;
                    ipv4 { import all; export none; }; ipv6 { import all; export none; }; }
protocol kernel site4 { merge paths on; ipv4 { export all; }; }
protocol kernel site6 { merge paths on; ipv6 { export all; }; }
"""
EXISTING_ROUTERS = {"bird": f"protocol device {{}}\n{EXISTING_BIRD_SERVERS}", "frr": """
router bgp 64512
 no bgp ebgp-requires-policy
 neighbor SERVERS peer-group
 neighbor SERVERS remote-as 64513
 bgp listen range 198.18.1.0/24 peer-group SERVERS
 address-family ipv6 unicast
  neighbor SERVERS activate
"""}


class LiveBed(ExampleBed):
    def hash_ingress_port(self):
        """Policy 1 uses the random hash of a client's socket, and the 5-tuple's for a filter's frames."""
        self.network.workstation.namespace.set_sysctl("net.core.txrehash", 0)
        for family in ("ipv4", "ipv6"):
            self.network.router.set_sysctl(f"net.{family}.fib_multipath_hash_policy", 1)

    def start_server(self, name, host, peers):
        """Its keyring arrives after its start, as from `syntick watch`."""
        server = Server(name, "server", host, self.launcher, self.directory)
        server.keyring_path = server.directory / "keyring.toml"
        server.set_peers(peers)
        server.start_daemon()
        server.start_application()
        wait_until(server.fetch_status, "the daemon's start")
        assert self.router.run_route_command("status", host.addresses[0]).endswith(" withdrawn\n")
        server.keyring_path.symlink_to(self.fleet.keyring_path)
        return server

    def cut_power(self, index):
        server = self.servers[index]
        self.network.router.run_ip(f"link set port{index + 1} nomaster")
        for process in (server.bird, server.daemon, server.application):
            self.launcher.kill_process(process)
        self.launcher.close_descriptor_store(server.name)
        server.directory.rename(server.directory.with_suffix(".old"))

    def boot_server(self, index):
        host = self.network.replace_server(index + 1)
        self.servers[index] = self.start_server(self.servers[index].name, host, self.network.servers)
        self.router.wait_for_server_count(len(self.servers))
        self.wait_until_ready(*self.servers)

    def check_shares(self, servers):
        """Each of `servers` gets at least a quarter of its share of the new clients, in both families."""
        for service in SERVICES:
            counts = collections.Counter()
            for _ in range(60 * len(self.servers)):
                with self.connect(service) as client:
                    counts[request_name(client)] += 1
            assert all(counts[server.name] >= 15 for server in servers), counts


@pytest.fixture(params=ROUTER_CLASSES)
def bed(request, tmp_path):
    with LiveBed(tmp_path, request.param) as bed:
        yield bed


def test_rollout_insertion_and_removal(bed):
    def replace_speaker_configuration(server, text):
        (server.directory / "node-bird.conf").write_text(text)
        server.host.namespace.run_command("birdc", "-s", server.directory / "bird.ctl", "configure")

    def check_step():
        clients.wait_for_new_clients()
        bed.check_sessions()

    bed.create_fleet()
    router, fleet = bed.router, bed.fleet
    example = router.configuration.read_text()
    node_example = (bed.filter.directory / "node-bird.conf").read_text()
    for server in bed.servers:
        replace_speaker_configuration(server, EXISTING_NODE)
    router.configuration.write_text(EXISTING_ROUTERS[bed.speaker])
    router.namespace.enable_forwarding()
    bed.hash_ingress_port()
    router.start_speaker()
    router.wait_for_server_count(3)
    bed.open_sessions()

    with ClientStream(bed.run_client, CLIENT_RATE) as clients:
        fleet.create_keyring()
        for server in bed.servers:
            server.start_daemon()
            check_step()
        bed.wait_until_ready(*bed.servers)

        configure_router(router.namespace)  # its hash moves most flows
        bed.check_moved_sessions()
        bed.hash_ingress_port()  # as on a router that has no other
        if bed.speaker == "bird":
            example = example.partition("# Plain ECMP")[0] + EXISTING_BIRD_SERVERS
        router.configuration.write_text(example)
        router.reload_speaker()
        check_step()

        for server in bed.servers:
            replace_speaker_configuration(server, node_example)
            wait_until(lambda: "Established" in server.host.namespace.run_command(
                "birdc", "-s", server.directory / "bird.ctl", "show protocols uplink"), "the new BGP session")
            router.wait_for_server_count(3)
            check_step()

        bed.filter.start_daemon()
        bed.filter.wait_until_ready()
        assert router.count_filter_routes() == 0
        fleet.insert_filter()
        bed.check_moved_sessions()
        assert "\nOK: " in fleet.run_syntick("status")
        bed.sessions.clear()  # they stay open, and the next ones have cookies of the filter
        bed.open_sessions()
        check_step()
        fleet.remove_filter()
        bed.check_moved_sessions()
        check_step()


def test_reboot_of_every_server_and_doubling_behind_a_filter(bed):
    def reboot_server(index):
        server = bed.servers[index]
        drain = server.start_process("drain", SYNTICK, "server", "drain")
        bed.router.wait_for_server_count(2)
        bed.check_moved_sessions()
        bed.close_sessions(server)
        bed.launcher.wait_for_exit(drain)
        bed.cut_power(index)
        clients.wait_for_new_clients()
        bed.boot_server(index)
        bed.check_sessions()

    bed.start_fleet()
    bed.hash_ingress_port()
    bed.open_sessions()
    bed.fleet.insert_filter()
    with ClientStream(bed.run_client, CLIENT_RATE) as clients:
        for index in range(3):
            reboot_server(index)
            bed.open_sessions()
        bed.check_shares(bed.servers)

        hosts = [bed.network.add_server(number) for number in (4, 5, 6)]
        for server in bed.servers:
            server.set_peers(bed.network.servers + hosts)
            server.host.namespace.run_command(SYNTICK, "reload", server.daemon.pid)
        bed.servers += [bed.start_server(f"server{number}", host, bed.network.servers + hosts)
                        for number, host in enumerate(hosts, 4)]
        bed.router.wait_for_server_count(6)
        bed.check_shares(bed.servers)
        bed.check_moved_sessions()
        clients.wait_for_new_clients()


@pytest.mark.parametrize("bed", ["bird"], indirect=True)
def test_a_crash_and_reboot_ends_only_that_servers_sessions(bed):
    bed.start_fleet()
    bed.fleet.insert_filter()
    bed.open_sessions()
    lost_sessions = bed.sessions.pop("server1")
    bed.cut_power(0)
    bed.router.wait_for_server_count(2)
    with ClientStream(bed.run_client, CLIENT_RATE) as clients:
        bed.check_sessions()
        bed.boot_server(0)
        clients.wait_for_new_clients()
    bed.check_sessions()
    for client in lost_sessions[:2]:
        with pytest.raises(ConnectionResetError):
            request_name(client)
