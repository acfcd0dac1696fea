# Open: nodes keep state for the SYNs that they leave to Linux

- **Found by** a model review that compared the manual with its earlier promises. P6 had been reworded to allow it.
- **Cause:** a filter records [the SYNs that it passes on standby](filter-answers-known-syn.md), and a server [those that Linux answers](late-completion-reset-at-onset.md).
  Both tables have a fixed size, and a SYN that only gets a cookie leaves no entry.
- **No fix was tried.** Without the tables, those clients are reset or hang again, which is worse.
- **Expected failure:** `test_uncompleted_handshake_leaves_no_state`, for the filter. No test covers the server's table.
