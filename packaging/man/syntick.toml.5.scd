syntick.toml(5)

# NAME

syntick.toml - configuration of a syntick filter or server

# DESCRIPTION

A TOML file, read once at start-up. Every flag of *syntick filter* and *syntick server* is also a key, with
underscores or dashes. A flag overrides its key. An unknown key is an error. *syntick check* validates a file.

# KEYS

*service*
	The protected _address_:_port_, or an array of up to 16. IPv6 is [_address_]:_port_. Required.

*keyring*
	A file or an https:// URL, reread every second. The default is _/run/syntick/keyring.toml_. A URL needs
	*keyring_certificate* or *keyring_token_file*; *keyring_ca* and *keyring_private_key* are optional.

*admin_listen*
	The address of /ready, /status and /metrics. The default is 127.0.0.1:9765. Fleet commands need a
	management address.

*workers*
	The number of threads that answer SYNs. The default is 1.

*interface*
	The interface that receives the services' packets. A server needs it. A filter needs it or *tunnel_listen*.

*tunnel_listen*, *tunnel_peer*
	A filter's UDP address, and the prefixes of the routers that it serves. The default peer is loopback.

*max_reply_rate*
	A filter's limit on SYN-ACKs per second. Real clients are shed in the same proportion as forged ones.

*offload*
	A filter answers SYNs inside its XDP program. For drivers without zero-copy.

# EXAMPLE

```
service = ["192.0.2.1:443", "[2001:db8::1]:443"]
admin_listen = "198.18.0.21:9765"
interface = "eth0"
```

# SEE ALSO

*syntick*(8), _/usr/share/doc/syntick/configuration.md_
