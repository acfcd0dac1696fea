# A suspended server opened a second connection into another server's session

- **Found by** a model tester of the routing fixes. After a fast reboot behind a filter, 100 of 490 clients got an error and a FIN from a server that did not have their session.
- **Cause.** A regression from [the server's own suspension](rebooted-server-gets-traffic.md). The process took its rule for a firewall's rate limit, and held
  the completions. The router then moved their flows, the clients opened their sessions elsewhere, and the end of the suspension opened each one again.
  The rule also kept the first client from ending `service-route`'s wait for the keyring.
- **Fix.** While the table `inet syntick_unannounced` exists, the process holds no completion that the firewall drops. A valid cookie ends the wait for the keyring.
  A server that has dropped nothing for 2 s ends its suspension before it announces, instead of 1 s after, so a drained reboot drops no client.
- **Cost.** One netlink request every 100 ms while a firewall drops completions. On an address without a packet for 2 s, a client may connect in the
  instant before the announcement, while the router removes the server.
- **Open.** A client that waits for a greeting hangs if its completion meets a suspension, as with the router's. Its ACK looks like that of a client that is about to
  send a request. A reset at once would fail those too, and a later reset or opening would enter their sessions on another server.
  Not built: after the announcement the server could send such a client a keepalive. Its answer is a completion again, which goes to whichever server now has
  the flow, and is harmless to a session. No server can do that for a suspension on the router.
- **A process that was paused or down** from the completion's arrival until the announcement [still opened it](suspension-outlasts-daemon.md).
- **Tests.** `test_a_completion_from_before_the_announcement_opens_no_connection`, and the expected failure
  `test_a_booted_server_accepts_a_client_that_waits_for_a_greeting`.
