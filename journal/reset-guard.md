# A server without its programs

**Problem.** A server that crashes and boots within BFD's 3 s, or behind a static route, gets traffic before its daemon runs. Stock Linux resets the other servers' moved sessions and a
filter's clients (R3). A recreated interface has no program either (S27). The routing scripts had a boot unit for this, which went with them.

| Option | Why not |
|---|---|
| The daemon adds the service addresses | They belong to the operator's network files. Applications bind to them at their start, and a host whose syntick is removed would have no service. |
| Order the network or BIRD after the daemon | The daemon needs the interface, the clock and a keyring that comes over the network. BIRD already announces nothing early; the stale route is the router's. |
| Drop all the services' packets until the daemon is ready | A host whose keyring never comes, or whose configuration is wrong, serves nobody. Stock Linux would. |
| A permanent rule | Every packet would pay for a hook, on hosts that have none. |
| **Drop only the RSTs without ACK, from a unit that precedes the network** | Chosen. |

Only the last was built. Linux sends such an RST only in answer to a segment that fits no connection. So a guard that is left behind costs a lost session its reset, and nothing else.
That made the lifecycle simple: nothing needs to be undone on a failure.

- The server's unit wants the guard's, so an enabled server gets it without a step of the upgrade, and a disabled or removed one does not. It runs again before each restart,
  and does nothing while the programs are attached.
- The hook is POSTROUTING after source NAT, because the RST of a container or a redirected port has the service's address only there.
- The daemon adds the guard when an interface vanishes. What remains of S27 is an interface that is recreated while the unit is stopped.
- The daemon deletes it at every check, not once, because a ruleset that was saved meanwhile brings it back.

A filter's client that waits for a greeting now hangs instead of being reset, as it does if its ACK reaches the host while it is off.
