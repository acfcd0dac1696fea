# Removing a service reset the handshakes that had its cookies

- **Found by** the audit's `reload_services`, once servers kept cookies until the end of a slot.
- **Symptom:** a client connected just before a server's reload removed its port, and was then reset.
- **Cause:** the program forgot the service at once, so Linux got the cookie's completion. Under a flood or `syn_cookies = "always"` it always had.
- **Fix:** a removed service stays in the program's set, accepting only, until the slot of its removal is no longer live.
  A model tester of the server's tables showed the same for a narrowed range, whose removed ports are now kept likewise.
- **A restart,** after a reload or in its place, still forgot the removed ports. A new process now treats the attached program's services as those before
  a reload. The slot of a removal is not stored, so each restart begins that time anew.
- **Tests:** `test_removed_service_issues_no_cookie_and_accepts_those_in_flight`, `test_narrowed_range_accepts_the_cookies_in_flight`,
  `test_removed_service_accepts_cookies_after_a_restart`.
