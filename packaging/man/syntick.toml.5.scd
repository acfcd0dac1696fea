syntick.toml(5)

# NAME

syntick.toml - configuration of a syntick node, and the fleet's inventory

# DESCRIPTION

A TOML file. SIGHUP reloads the services, peers, announcements, reply caps, limits, and standby and screening settings; other keys
need a restart.
Every flag of *syntick filter* and *syntick server* is also a key, with
underscores or dashes. A flag overrides its key. An unknown key is an error. *syntick check* validates a file.
*syntick-dpdk*(8) has the keys of a filter on DPDK.

# KEYS

*service*
	The protected _address_:_port_ or _address_:_first_-_last_, or an array of up to 256. IPv6 is [_address_]:_port_. Required.

*keyring*
	A file or an https:// URL, reread every second. The default is _/run/syntick/keyring.toml_. A URL needs
	*keyring_certificate* or *keyring_token_file*; *keyring_ca* and *keyring_private_key* are optional.

*admin_listen*
	The address of /ready, /status and /metrics. The default is 127.0.0.1:9765. Fleet commands need a
	management address.

*workers*
	The number of threads that answer SYNs on a tunnel. The default is 1.

*interface*
	The interface that receives the services' packets. A server needs it, or a list of them. A filter needs it or *tunnel_listen*.

*syn_cookies*
	When a server answers SYNs statelessly: *auto*, the default, under a flood only, or *always*. Otherwise Linux
	answers, and its SYN-ACKs carry the cookie.

*announce_table*
	The kernel routing table in which a node keeps a route for each service address that its BGP speaker
	is to announce. The default is 0, for none. A filter's routes follow *syntick filter announce* and *withdraw*.

*announce_address*
	The addresses that a filter announces instead of the services', for a router that diverts to a recursive next hop.

*xdp*
	A server answers floods in the driver. The default is false, because attaching may reset the link.

*public_address*
	For a server behind destination NAT: the address and port that clients connect to, one for each service.

*peer*
	_ADDRESS_[:_PORT_] of each server, which may include this one. The servers then forward each other the segments of
	sessions that the router has moved. The default port is 9768, for TCP and UDP. A reload changes the list; the first
	peer needs a restart.

*owner_timeout_s*
	The seconds for which a silent peer keeps its sessions. The default is 120.

*directory_size_mib*
	The size of the table of all peers' sessions, a power of two. The default is 128, which holds 10 million.

*tunnel_listen*, *tunnel_peer*
	A filter's UDP address, and the prefixes of the routers that it serves. The default peer is loopback.

*datagrams_per_send*
	The most tunnel datagrams in one segmented send. The default is 128; 1 turns segmentation off.

*max_reply_rate*, *max_unproven_reply_rate*
	A filter's limits on SYN-ACKs per second: to all sources, and to those that have completed no handshake.

*proven_sources*
	A file of addresses or prefixes, one per line, that a filter prefers from the start as if they had completed one.

*max_source_connection_rate*
	A DPDK or tunnel filter's limit on completed handshakes per second for each IPv4 address or IPv6 /64, such as 0.5.
	Beyond it, and a burst of one second or 8, it drops that source's SYNs.

*blocked_sources*
	A file of up to 2 million prefixes whose SYNs a DPDK or tunnel filter drops. Each reload reads it again.

*max_other_port_rate*, *unlimited_ports*
	A DPDK or tunnel filter's limit on packets per second for the other TCP ports of the services' addresses, and the ports or
	ranges that are exempt.

*standby_rate*, *standby_hold_s*
	A filter passes SYNs to the servers until their rate exceeds the first, and again after that many quiet seconds (default 10).

*screening_rate*
	With the servers' *peer* and *directory_size_mib*, a DPDK or tunnel filter drops the segments of no known session while more than this many arrive per second (default 10000).

*overload_shedding*
	A filter on an interface sheds SYNs while a CPU cannot keep up. The default is true.

*server_mtu*
	The servers' largest MTU (default 1500). A filter does not start on an interface whose MTU is below both this and 1500.

*offload*
	Has no effect, and must not be false.

# EXAMPLE

```
service = ["192.0.2.1:443", "[2001:db8::1]:443"]
admin_listen = "198.18.1.1:9765"
interface = "eth0"
```

# INVENTORY

_/etc/syntick/inventory.toml_, on the operator's machine, has one *[[node]]* table for every filter and server.
The commands are optional, and run with /bin/sh. With *eject_command*, *restore_command* and *route_status_command*, the
router keeps each filter's state for *syntick watch*, by the filter's *route_address* (default: that of *admin*).
*probe_interface* and *probe_namespace* select where probes are sent from, and *probes = false* sends none.
*probe_ports* lists the ports of port ranges that are probed. With *stable_flow_hash = true*, *syntick insert* does not prove
that the router keeps each flow on its server.
With *auto_insert = true*, *syntick watch* inserts the filters at a flood, and removes them after *auto_remove_after_s*
(default 600) without one. It needs the three commands above, and never undoes *syntick remove*.

```
publish_command = 'install -m 600 -o www-data "$SYNTICK_KEYRING" /srv/syntick/keyring.toml'
insert_command = 'ssh filter1 syntick filter announce'
remove_command = 'ssh filter1 syntick filter withdraw'

[[node]]
name = "filter1"
role = "filter"  # or "server"
admin = "198.18.2.1:9765"
```

# SEE ALSO

*syntick*(8), and _configuration.md_, _commands.md_ and _examples/_ in _/usr/share/doc/syntick_.
