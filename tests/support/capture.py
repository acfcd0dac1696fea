"""Runs `syntick capture` for one node."""

from harness.inventory import write_inventory
from support.fleet import parse_events
from support.processes import run_syntick


def explain_capture(node, keyring_path, directory, services, packet_count):
    """Capture `packet_count` packets, and return what `syntick explain` says about each."""
    inventory_path, path = directory / "capture-inventory.toml", directory / "capture.pcap"
    write_inventory(inventory_path, [{"name": "node", "role": "server", "admin": node.admin}])
    run_syntick("capture", "node", "--inventory", inventory_path, "--keyring", keyring_path,
                "--count", packet_count, "--duration", 3600, "--output", path)
    flags = [f"--service={service}" for service in services]
    return parse_events(run_syntick("explain", path, *flags, "--keyring", keyring_path, "--json").stdout)
