# `watch` kept a filter whose cookies failed for one service

A tester of the fleet commands found it. Every server reset IPv4 cookie clients, and nothing was ejected.

**Cause.** Connection probes were pooled over the services, so half succeeded, and one success cleared a server.

**Fix.** Each service is also judged alone, and the burst that follows a refusal goes to the refused service first. It sends no more probes.

**Test.** `WatchEjectsAFilterWhoseCookiesAreRefusedForOneAddress`.
