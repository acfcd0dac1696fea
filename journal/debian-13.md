# Debian 13

Debian 12's kernel is too old for the server, and 0.2.0 did not compile on Debian 13: it included two of toml++'s private headers, to
redefine a macro that makes non-ASCII whitespace tests undefined behaviour.

| Option | Result |
|---|---|
| Select `.h` or `.hpp` with `__has_include` | Not taken: it breaks again at the next rename. |
| Refuse non-ASCII text after a line continuation | Not taken: it refuses valid files, and `a = 1'λ'` reaches the same test. |
| Give the parser only ASCII, by rewriting strings with `\U` escapes | **Chosen.** 35 lines, and only the public header. |

Nothing else stopped the build, except that `build-essential` was missing from the package list, which only a clean system shows.
`make package-trixie` builds in such a system with mmdebstrap, in 137 s on a busy 32-core guest.

No test had run a unit under systemd. The guests' 6.12 is now Debian 13's own kernel, and one test boots that release's systemd on it, with
the package installed by apt. It runs systemd in its own PID and mount namespaces, so that the guests' agent and test bed stay the same.
Before the firewall work it reproduced the reset of every cookie client under a NAT chain.
