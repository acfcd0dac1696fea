"""Gives each role its own CPUs, as if it were a separate machine.

Over a veth, the sender's CPU also runs the receive path of every later namespace. Without steering, that
work collects on one CPU, which drops frames while the others are idle (journal/namespace-lab.md).
"""

import dataclasses
import itertools
from collections.abc import Sequence

from harness.namespace import Namespace

# In the order of Placement's fields. The filter's share exceeds one of 30 CPUs.
LINUX_ROUTER_CPU_SHARES = (20, 4, 1.1, 6.9)
XDP_ROUTER_CPU_SHARES = (12, 4, 1.1, 14.9)


@dataclasses.dataclass(frozen=True)
class Placement:
    server_cpus: list[int]
    client_cpus: list[int]  # also run the lab's own process, with its sessions
    filter_cpus: list[int]  # of the filter's and the router's processes, and of the operator's commands
    router_cpus: list[int]  # each also sends the flood

    def get_queue_cpus(self) -> list[int]:
        """Each is the only sender on one of the filter's queues, and runs its XDP program for that queue."""
        return sorted({*self.filter_cpus, *self.router_cpus})


def _align_last_cpus(cpus: list[int], count: int) -> list[int]:
    """Reorder `cpus`, if possible, so that the last `count` begin at a multiple of `count`.

    XDP sends on the queue whose index is the CPU's number modulo `count`. A client's frame takes the queue
    whose index RPS also uses to select its CPU. If the two differ, the queue has two producers and overflows.
    """
    last_start = len(cpus) - count
    start = next((index for index in range(last_start) if cpus[index] % count == 0), last_start)
    return cpus[:start] + cpus[start + count:] + cpus[start:start + count]


def assign_cpus(cpus: list[int], *, has_xdp_router: bool = False) -> Placement:
    """Divide `cpus` among the roles. A role whose share rounds to zero uses the next role's first CPU."""
    shares = XDP_ROUTER_CPU_SHARES if has_xdp_router else LINUX_ROUTER_CPU_SHARES
    bounds = [round(len(cpus) * total / sum(shares)) for total in itertools.accumulate(shares, initial=0)]
    if has_xdp_router:
        cpus = _align_last_cpus(cpus, len(cpus) - bounds[-3])
    return Placement(*(cpus[start:end] or [cpus[min(start, len(cpus) - 1)]]
                       for start, end in itertools.pairwise(bounds)))


def write_device_files(namespace: Namespace, interface: str, values: dict[str, object]) -> None:
    commands = ["mount -t sysfs sysfs /sys",  # sysfs shows the devices of the namespace that mounts it
                *(f"echo {value} > /sys/class/net/{interface}/{name}" for name, value in values.items())]
    namespace.run_command("unshare", "--mount", "sh", "-e", standard_input="\n".join(commands))


def _write_cpu_masks(namespace: Namespace, interface: str, cpus_by_file: dict[str, list[int]]) -> None:
    def format_mask(cpus: list[int]) -> str:
        size = 4 * (max(cpus, default=0) // 32 + 1)
        return sum(1 << cpu for cpu in cpus).to_bytes(size, "big").hex(",", 4)

    write_device_files(namespace, interface,
                       {f"queues/{name}": format_mask(cpus) for name, cpus in cpus_by_file.items()})


def defer_receive(namespace: Namespace, interface: str, interval_ns: int) -> None:
    """Under load, process the frames of `interface` in one batch per `interval_ns`, instead of one by one."""
    write_device_files(namespace, interface, {"napi_defer_hard_irqs": 2, "gro_flush_timeout": interval_ns})


def set_receive_cpus(namespace: Namespace, interface: str, cpus: list[int]) -> None:
    """Process the frames that `interface` receives on `cpus`, by flow hash (RPS)."""
    _write_cpu_masks(namespace, interface, {"rx-0/rps_cpus": cpus})


def set_transmit_cpus(namespace: Namespace, interface: str, cpus: Sequence[int]) -> None:
    """Make `cpus[i]` send on queue i of `interface` (XPS)."""
    if len(cpus) > 1:  # a device with one queue has no xps_cpus file
        _write_cpu_masks(namespace, interface,
                         {f"tx-{index}/xps_cpus": [cpu] for index, cpu in enumerate(cpus)})
