"""Gives each role its own CPUs, as if it were a separate machine.

Over a veth, the sender's CPU also runs the receive path of every later namespace. Without steering, that
work collects on one CPU, which drops frames while the others are idle (journal/namespace-lab.md).
"""

import dataclasses
import itertools
from collections.abc import Sequence

from linux.namespace import Namespace

# In the order of Placement's fields. With offload, the router's CPUs answer most SYNs.
CPU_SHARES = (15, 4, 4, 7)
OFFLOAD_CPU_SHARES = (15, 4, 1, 10)


@dataclasses.dataclass(frozen=True)
class Placement:
    server_cpus: list[int]
    client_cpus: list[int]  # also run the lab's own process, with its sessions and the operator's commands
    filter_cpus: list[int]  # one for each worker
    router_cpus: list[int]  # each also sends the flood, and runs the filter's XDP program for one queue


def assign_cpus(cpus: list[int], is_offload: bool) -> Placement:
    """Divide `cpus` among the roles. A role whose share rounds to zero uses the next role's first CPU."""
    shares = OFFLOAD_CPU_SHARES if is_offload else CPU_SHARES
    bounds = [round(len(cpus) * total / sum(shares)) for total in itertools.accumulate(shares, initial=0)]
    return Placement(*(cpus[start:end] or [cpus[min(start, len(cpus) - 1)]]
                       for start, end in itertools.pairwise(bounds)))


def _write_cpu_masks(namespace: Namespace, interface: str, cpus_by_file: dict[str, list[int]]) -> None:
    commands = ["mount -t sysfs sysfs /sys"]  # sysfs shows the devices of the namespace that mounts it
    for name, cpus in cpus_by_file.items():
        mask = sum(1 << cpu for cpu in cpus).to_bytes(4 * (max(cpus) // 32 + 1), "big")
        commands.append(f"echo {mask.hex(',', 4)} > /sys/class/net/{interface}/queues/{name}")
    namespace.run_command("unshare", "--mount", "sh", "-e", standard_input="\n".join(commands))


def set_receive_cpus(namespace: Namespace, interface: str, cpus: list[int]) -> None:
    """Process the frames that `interface` receives on `cpus`, by flow hash (RPS)."""
    _write_cpu_masks(namespace, interface, {"rx-0/rps_cpus": cpus})


def set_transmit_cpus(namespace: Namespace, interface: str, cpus: Sequence[int]) -> None:
    """Make `cpus[i]` send on queue i of `interface` (XPS)."""
    if len(cpus) > 1:  # a device with one queue has no xps_cpus file
        _write_cpu_masks(namespace, interface,
                         {f"tx-{index}/xps_cpus": [cpu] for index, cpu in enumerate(cpus)})
