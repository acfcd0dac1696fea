"""Gives a guest's only network card to DPDK."""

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
