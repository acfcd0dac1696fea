"""A fleet of real nodes with an inventory, in which each node has its own keyring file."""

import json
import shutil
import subprocess
import tomllib

from harness.inventory import write_inventory
from support.processes import SYNTICK, NodeLauncher, run_syntick
from support.tunnel import TunnelClient, make_reply, make_syn
from support.waiting import wait_until

SHORT_WINDOW_FLAGS = ("--validity-s", 2, "--max-clock-skew-s", 1)
STEPS = ("stage", "activate", "retire", "purge")


def parse_events(text):
    return [json.loads(line) for line in text.splitlines()]


def wait_for_generation(node, generation):
    wait_until(lambda: node.get_status()["keyring"]["generation"] == generation, f"generation {generation}")


class Fleet:
    """Nodes whose names start with "filter" are filters; the others are simulated servers."""

    def __init__(self, directory, launcher, init_flags=SHORT_WINDOW_FLAGS):
        self.master_path = directory / "master.toml"
        self.inventory_path = directory / "inventory.toml"
        self.source_directory = directory / "sources"
        self.source_directory.mkdir()
        self.publish_command = (f'for path in {self.source_directory}/*.toml; do '
                                'cp "$SYNTICK_KEYRING" "$path.new" && mv "$path.new" "$path"; done')
        self.nodes = {}
        self.commands = {}  # the inventory's top-level keys
        self._launcher = launcher
        self._next_port = 1024
        run_syntick("keys", "init", "--keyring", self.master_path, *init_flags)

    def get_source_path(self, name):
        return self.source_directory / f"{name}.toml"

    def read_master(self):
        return tomllib.loads(self.master_path.read_text())

    def start_node(self, name, *arguments, **options):
        """Start or replace a node. Its source is a copy of the master, unless `keyring` is given."""
        if "keyring" not in options:
            options["keyring"] = shutil.copy(self.master_path, self.get_source_path(name))
        start = self._launcher.start_filter if name.startswith("filter") else self._launcher.start_server
        self.nodes[name] = start(*arguments, **options)
        self.write_inventory()
        return self.nodes[name]

    def write_inventory(self, **admin_overrides):
        write_inventory(self.inventory_path, [
            {"name": name, "role": "filter" if name.startswith("filter") else "server",
             "admin": admin_overrides.get(name, node.admin)} for name, node in self.nodes.items()
        ], **self.commands)

    def get_flags(self):
        return ["--keyring", self.master_path, "--inventory", self.inventory_path]

    def run_json(self, *arguments, **options):
        """Run a fleet command and return its JSON lines."""
        return parse_events(run_syntick(*arguments, *self.get_flags(), "--json", **options).stdout)

    def run_keys(self, *arguments, **options):
        if "--publish-command" not in arguments:
            arguments += ("--publish-command", self.publish_command)
        return self.run_json("keys", *arguments, **options)

    def start_rotation(self, publish_command):
        command = [SYNTICK, "keys", "rotate", *self.get_flags(), "--json",
                   "--publish-command", publish_command]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def start_outside_filter(self):
        """Start a filter that is in no inventory and keeps the present keyring."""
        return self._launcher.start_filter(
            keyring=shutil.copy(self.master_path, self.master_path.with_name("outside.toml")))

    def is_cookie_accepted(self, issuer, validator):
        """Whether `validator` counts a completion of a fresh cookie from `issuer` as valid."""
        self._next_port += 1
        syn = make_syn(NodeLauncher.SERVICES[0], source_port=self._next_port)
        issuer_client, validator_client = TunnelClient(issuer.tunnel), TunnelClient(validator.tunnel)
        with issuer_client.socket, validator_client.socket:
            before = validator.get_counters()["completions"]
            validator_client.send_packets(make_reply(issuer_client.exchange_packet(syn)))
            wait_until(lambda: validator.get_counters()["completions"] != before, "the completion's count")
        return validator.get_counters()["completions"]["valid"] > before["valid"]

    def check_cookie_interchange(self):
        for issuer_name, issuer in self.nodes.items():
            for validator_name, validator in self.nodes.items():
                assert self.is_cookie_accepted(issuer, validator), f"{validator_name} refused {issuer_name}"
