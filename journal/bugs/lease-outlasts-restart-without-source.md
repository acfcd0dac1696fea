# Open: a restarted node uses its earlier lease before it has read its source

- **Found by** a model review of the promises, from reading. The manual promises both that such a node issues and accepts no cookie, and that a restart keeps the lease.
- **Cause:** the new process takes over the lease, but cannot renew it. So a server uses the earlier keys for up to 16 minutes, and a filter for 60 s, as if the process were down.
- **No fix can keep both promises.** Ending the lease at a start would reset genuine cookies at each restart, against P1. None was tried.
- **Expected failure:** `test_server_that_has_not_read_its_source_issues_no_cookie`.
