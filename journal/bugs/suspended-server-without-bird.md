# A suspended server whose BIRD stayed stopped stalled its sessions

- **Found by** a model review of [the suspension](rebooted-server-gets-traffic.md).
- **Cause.** Only an announcement ended a suspension, so a host that returned without BIRD got no packet until its removal.
- **Fix.** The suspension also ends once the host has answered ARP or NDP for 10 s without a BGP session. A rebooted server now protects itself.
- **Cost.** A rebooted server without `service-route-watch`, whose BIRD starts over 10 s after its link, gets clients before it announces.
- **Test.** `test_a_suspended_server_whose_bird_stays_stopped_resumes_its_sessions`.
