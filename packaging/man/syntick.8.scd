syntick(8)

# NAME

syntick - stateless inline SYN-flood filter

# SYNOPSIS

*syntick* _command_ [_option_...]

# DESCRIPTION

Filters and servers that share a keyring issue interchangeable SYN cookies. A filter can therefore be inserted in
front of the servers during a flood, and removed afterwards, without disturbing a session.

*syntick* _command_ *--help* lists a command's options. Every query takes *--json*.

# NODES

*filter* *--config* _file_
	Answer SYNs and pass all other traffic. Starting a filter does not put it in the path.

*server* *--config* _file_
	Let this host's listeners accept connections whose SYN any node answered. Needs Linux 6.9.

*filter detach*, *server detach* *--interface* _name_
	Return an interface to stock Linux. A server leaves all of its interfaces. Without *--force* it refuses while a moved
	session depends on its forwarding.

*server drain* [*--timeout* _seconds_], *server resume*
	Take no new client and wait for the sessions to end, or end that drain. With *peer*, peers serve the new
	clients. Without, they are refused.

*server guard* *--config* _file_
	Until the server has attached its programs, or until *server detach*, drop the resets with which Linux answers unknown
	sessions of the services. *syntick-guard.service* runs it before the network starts.

*filter announce* [*--restore*], *filter withdraw* [*--config* _file_]
	Add or delete the filter's routes in its *announce_table*. *--restore* does nothing after a *withdraw*.

*router* [*--speaker* bird|frr] *insert*|*remove*|*eject*|*restore*|*status* _address_...
	On a Linux router with the example's configuration: let filters into the path, block them, or print each node's state.

*reload* _pid_
	Send SIGHUP to a node or to *watch*, and exit with 1 and the reason if it refuses its file. *systemctl reload* runs this.

*check* [*--host*] _file_
	Validate a configuration, inventory or keyring file. With *--host*, also say whether this host can protect each
	service, and the fix. Attaches nothing.

# FLEET

*status*, *insert* and *watch* send probes: real handshakes to the services, through the router. They need CAP_NET_RAW.

*status* [*--watch*] [*--service* _address_:_port_]
	Show every node, the filters' routes, floods, and whether players get in. Exit with 1 if they do not, or if a promise
	is at risk.

*insert* [*--dry-run*] [*--exclude* _node_]
	Check every node, prove that the router would move no flow, run the inventory's route command, and undo it if probes then fail.

*remove*
	Withdraw the route, and wait until the filters have drained.

*watch* [*--admin-listen* _address_:_port_]
	Eject a filter that harms players, restore it once it works, deliver the keyring to a node that lacks it, and log floods.
	With the inventory's *auto_insert*, insert the filters at a flood and remove them afterwards.
	It serves /metrics, by default on 127.0.0.1:9766. SIGHUP rereads the inventory. *syntick-watch.service* runs it.

*floods*
	Show the reports that *watch* has stored: each flood's times, peak, kinds, ports, sources and SYN layouts, and how the players fared.

*capture* _node_ [*--output* _file_] [*--duration* _seconds_] [*--count* _n_]
	Write a sample of the packet headers that a filter or server receives, as a pcap file.

*keys init*, *keys show*
	Create the keyring's master copy, or print its fingerprints.

*keys publish*
	Run the inventory's publish command.

*keys rotate* [*--emergency*]
	Replace the secret, or resume doing so. *keys stage*, *keys activate*, *keys retire* and *keys purge* are its steps.
	*--mss*, *--window*, *--window-scale*, *--timestamps*, *--ecn*, *--window-scaling*, *--validity-s* and
	*--max-clock-skew-s* change the fleet's parameters.

*explain* _capture_ *--service* _address_:_port_ [*--summary*]
	Show the verdict and the cookie of each packet in a pcap or pcapng file, or how far each connection got.

# FILES

_/etc/syntick/filter.toml_, _/etc/syntick/server.toml_
	Read by the systemd units.

_/run/syntick/keyring.toml_
	A node's default keyring source. The user *syntick* must be able to read it.

_/var/lib/syntick_
	Each node's record of its last keyring, without secrets. The units pass it as *STATE_DIRECTORY*.

_/etc/syntick/master-keyring.toml_, _/etc/syntick/inventory.toml_
	Read by the fleet commands on the operator's machine.

_/etc/syntick/inventory.toml.floods_
	The latest 100 flood reports.

# EXIT STATUS

0 for success, 1 if the operation failed or was refused, 2 for an invalid argument or file.

# EXAMPLE

```
syntick status
syntick insert
syntick remove
```

# SEE ALSO

*syntick.toml*(5), *syntick-dpdk*(8), and the manual in _/usr/share/doc/syntick_, starting with _runbook.md_.
