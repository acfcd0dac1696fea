"""Gives a guest's only network card to DPDK."""

import re

ETHERNET_CLASS = "0x020000"


def find_card_address(machine):
    path = machine.run_command("sh", "-c", f"grep -l {ETHERNET_CLASS} /sys/bus/pci/devices/*/class")
    return path.split("/")[-2]


def bind_to_vfio(machine, address):
    """What `dpdk-devbind.py --bind vfio-pci` does."""
    machine.run_command("sh", "-ec", f"""
        /sbin/modprobe vfio_iommu_type1
        cd /sys/bus/pci/devices/{address}
        test ! -e driver || echo {address} >driver/unbind
        echo vfio-pci >driver_override
        echo {address} >/sys/bus/pci/drivers_probe""")


def reserve_hugepages(machine, problems):
    """In the guest's own memory, as many as the filter's `problems` ask for."""
    size_mib = int(re.search(r"--reserve (\d+)M", problems)[1])
    machine.run_command("sh", "-c", f"echo {size_mib // 2} >/proc/sys/vm/nr_hugepages")
