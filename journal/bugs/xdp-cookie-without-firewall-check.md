# XDP issued cookies that could open no connection

A model found it by reading the code, and a test repeated it.

- **Symptom:** with a `socket` match, SYNPROXY and no process, a flooded server's XDP program still answered IPv4 clients, which then hung.
- **Cause:** only the tc program checked that the firewall's verdict can be observed. XDP stops 256 ticks after tc's last cookie, but the other address family's cookies kept it active.
- **Fix:** both programs make that check with the same code, once for each tick, CPU and address family.
- **Cost:** one more function call for each SYN whose socket XDP looks up. Not measured. On a bond, XDP sees the member's ingress chain instead of the bond's.
- **Test:** `test_xdp_issues_no_cookie_while_the_firewall_cannot_be_checked`.
