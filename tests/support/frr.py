"""FRR in a network namespace, and the example's router with it."""

import json

from harness.waiting import wait_until
from linux.router import Router

# What the filters announce to router-frr.conf.
FILTER_ADDRESSES = ["198.18.254.1", "2001:db8:fe::1"]
PRIVATE_MOUNTS = 'mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /var/tmp; "$@"'


class Frr:
    """Its daemons start without a configuration. They run as the user frr, which must reach `directory`."""

    DAEMONS = ("zebra", "staticd", "bfdd", "bgpd")

    def __init__(self, launcher, name, namespace, directory):
        self._namespace, self._directory = namespace, directory
        self.daemons = {}
        directory.chmod(0o777)
        for daemon in self.DAEMONS:
            flags = ["--bfdctl", directory / "bfdd.sock"] if daemon == "bfdd" else []
            # The mounts keep FRR's other files off the machine. FRR would lose the parent-death signal as it
            # changes its user, so it runs in a process namespace that ends with `unshare`.
            self.daemons[daemon] = launcher.start_process(
                f"{name}-{daemon}", namespace, "nice", "-n", -20, "unshare", "--mount", "--pid",
                "--kill-child", "sh", "-ec", PRIVATE_MOUNTS, "sh",
                f"/usr/lib/frr/{daemon}", "--vty_port", 0, "--vty_socket", directory, "--log", "stdout",
                "--socket", directory / "zserv.api", "--pid_file", directory / f"{daemon}.pid",
                "--config_file", "/dev/null", *flags)
            wait_until(lambda: launcher.check_processes() or (directory / f"{daemon}.vty").exists(),
                       f"{daemon} has started")

    def run_vtysh(self, *arguments):
        return self._namespace.run_command("vtysh", "--vty_socket", self._directory, *arguments)

    def load_configuration(self, text):
        (path := self._directory / "input.conf").write_text(text)
        self.run_vtysh("--inputfile", path)


class FrrRouter(Router):
    SPEAKER = "frr"

    def start_speaker(self):
        self.frr = Frr(self._launcher, "router", self.namespace, self.configuration.parent)
        self.reload_speaker()

    def reload_speaker(self):
        self.frr.load_configuration(self.configuration.read_text())

    def query_frr(self, command):
        return json.loads(self.frr.run_vtysh("-c", f"{command} json"))

    def count_bgp_sessions(self):
        neighbors = self.query_frr("show bgp neighbors").values()
        return sum(neighbor["bgpState"] == "Established" for neighbor in neighbors)


ROUTER_CLASSES = {"bird": Router, "frr": FrrRouter}
