syntick-dpdk(8)

# NAME

syntick-dpdk - stateless inline SYN-flood filter on a DPDK port

# SYNOPSIS

*syntick-dpdk filter* *--config* _file_

*syntick-dpdk check* [*--host*] _file_

# DESCRIPTION

*filter* is *syntick filter* on a network card that it takes from Linux and polls. The fleet commands of *syntick*(8) treat
both alike. No frame crosses this filter without its process, so run *syntick remove* before stopping it. After a
crash, BFD takes it out of the path.

*check* validates its configuration. With *--host* it also examines the card's binding, the IOMMU, the hugepages and
the CPUs, and names each fix.

# KEYS

Each is also a flag. *syntick.toml*(5) has the keys that all filters share.

*dpdk_port*
	The card's PCI address, such as 0000:01:00.0, or a virtual device, such as net_memif0. The driver's arguments follow
	as ,_key_=_value_. Required.

*interface*
	The TAP device through which the host sends and receives ARP, neighbour discovery, BGP and BFD. The filter creates
	it unless it exists. A card requires it.

*workers*, *cpus*
	The number of polling threads, 1 by default and at most 64, and one CPU for each, such as "2,4-7". By default they
	are not pinned.

*mtu*
	Of the port and the TAP device, from 1500, the default, to 9600.

*ring_size*
	The descriptors of each ring, a power of 2. The default is 2048.

*steering*
	Give the host's frames and the sessions' segments their own queues, where the card can. The default is true.

*hugepages*
	Keep a card's frames in hugepages. The default is true. A virtual device uses none.

*eal_option*
	A further option for DPDK, such as --log-level=pmd.net.ice.init:debug, or an array of them.

# FILES

_/etc/syntick/filter.toml_
	Read by *syntick-dpdk.service*.

_/usr/share/doc/syntick-dpdk/examples_
	That file, and the TAP device's files for systemd-networkd.

# EXIT STATUS

0 for success, 1 if the operation failed, 2 for an invalid argument, file or host.

# SEE ALSO

*syntick*(8), *syntick.toml*(5), _/usr/share/doc/syntick/dpdk.md_.
