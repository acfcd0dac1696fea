# Removing a service reset the handshakes that had its cookies

- **Found by** the audit's `reload_services`, once servers kept cookies until the end of a slot.
- **Symptom:** a client connected just before a server's reload removed its port, and was then reset.
- **Cause:** the program forgot the service at once, so Linux got the cookie's completion. Under a flood or `syn_cookies = "always"` it always had.
- **Fix:** a removed service stays in the program's set, accepting only, until the slot of its removal is no longer live.
- **Left:** a restart in place of a reload, and a range that is narrowed, forget the removed ports at once.
- **Test:** `test_removed_service_issues_no_cookie_and_accepts_those_in_flight`.
