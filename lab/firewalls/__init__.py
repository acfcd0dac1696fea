"""The rulesets that Debian's firewall managers produce, as saved by lab/firewalls/generate."""

import pathlib

from harness.admin import DEFAULT_ADMIN_PORT
from harness.namespace import Namespace

DIRECTORY = pathlib.Path(__file__).parent
NAMES = ("docker", "docker-ufw", "firewalld", "shorewall", "ufw")

# All but "docker" refuse every other port. These are HTTP, BGP, HTTPS, the admin endpoint, the feed and BFD.
TCP_PORTS = (80, 179, 443, DEFAULT_ADMIN_PORT, 9768)
UDP_PORTS = (3784,)
# They also drop these clients on BANNED_PORT.
BANNED_ADDRESSES = ("198.18.1.66", "2001:db8:1::66")
BANNED_PORT = 443

_LOADERS = {".nft": ["nft", "-f", "-"], ".iptables": ["iptables-nft-restore"],
            ".ip6tables": ["ip6tables-nft-restore"]}


def load_firewall(namespace: Namespace, name: str) -> None:
    if name not in NAMES:
        raise ValueError(f"name is {name!r}, expected one of {NAMES}")
    for path in DIRECTORY.glob(f"{name}.*"):
        namespace.run_command(*_LOADERS[path.suffix], standard_input=path.read_text())
