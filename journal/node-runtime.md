# Node runtime, input files and build time

Figures are from a 32-core machine that other builds shared, with g++ 12.

## Reading TOML safely

A node rereads its keyring every second, so a parser crash would take down a running fleet. Debian's toml++ 3.3 recurses
without a bound on dotted keys and has known undefined behaviour on malformed input.

| Option | Result |
|---|---|
| Parse in a child process | Not built: a fork every second in 600 threaded processes, and the result still has to be passed back. |
| Screen the text: size, depth, non-ASCII only in strings; failed assertions throw | libFuzzer with ASan and UBSan found 17 crashes in 25 s, all in one whitespace test that toml++ declares unreachable. My guess that it never sees the inside of a string was wrong: `a = 1'λ'` gets there. |
| The same, and that branch compiled as `return false` (chosen) | No crash in 40 s on 3 cores from the same corpus. |

Dropping comments before parsing makes their encoding irrelevant. It also introduced a silent misread, which rewriting a
sample file in 25 ways exposed: after a lone CR, a comment swallowed the following keys. Line ends are now normalized first.

## Options

CLI11 reads configuration files itself, but its errors have no line numbers and its format is only close to TOML.
`OptionSet` holds one parser for each option and feeds it from either source, so `check` cannot differ from the daemon.

## Admin endpoint

libmicrohttpd runs in the main thread's poll loop, not in its own thread. Status callbacks then need no locks, and a hung
admin path stops the systemd watchdog too. Its timeout counts only idle time, so clients that trickle bytes could hold
every connection; a new connection therefore displaces the oldest.

libmicrohttpd 0.9.75 checks little of RFC 9112, so `http_syntax.cpp` does. It parses `Content-Length` before any callback, and
wrongly refuses a value with trailing whitespace; that remains.

## Reload

Parsing into a second daemon object would need every daemon to copy settings between two instances. Instead an option is marked
reloadable, `OptionSet` changes its target on the main thread and undoes all changes if anything throws. A change to any other
key refuses the whole file: applying half of it would leave a node in a state that no file describes.

## Worker stacks

The billion-SYN memory test failed in two of three runs, by 4 and 12 KiB. I suspected the flood monitor's heap; `smaps` showed up to
60 KiB of anonymous memory appearing at once. It went away, in 8 of 8 runs, when each worker touched its stack at its start.

## Capabilities

`capset` acts on one thread. libpsx extends it to all, but in Debian 12 only to threads created through a linker wrapper, which
`std::thread` bypasses. So a node starts no thread before `run`, and drops capabilities before that. This exposed a race: the
XDP filter reported ready up to 15 ms before its program had keys.

## Build time

The demo must build and run on 2 cores in 5 minutes, and most compile time goes to header-only libraries.

| User CPU seconds, one run each | CLI11 + nlohmann file | spdlog + nlohmann file |
|---|---|---|
| -O2 -g1 | 20.0 | 11.1 |
| -O2 | 19.2 | 11.4 |
| -O1 | 14.6 | 7.9 |
| -Og | 13.8 | 7.6 |
| -O0 | 11.4 | 8.2 |
| clang 19, -O2 -g1 | 19.6 | 11.8 |
| -Og with a precompiled header (15 s to make) | 8.5 | 8.1 |

One unit for each component, alone, took the whole build from 214 to 135 CPU seconds. The precompiled header slowed files
that need only part of it. Chosen: one unit and -O1 for control-plane components (`syntick_mark_control_plane`). -O0 was
rejected because the linker may pick its copy of an inline function for packet code too.

With every component present, the two programs had 7 units that included CLI11 and 10 that included spdlog. Three changes
were made together and not measured alone: the lab's subcommands moved into one unit (`lab/src/commands/`), spdlog moved
behind `base/log.hpp`, and the lab's libraries, the keyring and the kernel backend became unity builds that keep -O2. The
filter's packet path (`filter`, `lanes`, `io`, `filter_daemon`) is compiled as before. `make build` then took 356 CPU
seconds on 6 cores that other jobs shared. The largest units are `cli` (36 s), `commands` (29 s) and `model` (26 s).
From a fresh clone on 2 cores, without a compiler cache and with CI on the other cores, the build took 129 s and
`make demo` 190 s in all (one run).

## The admin endpoint's internal parts

Only the fleet commands use these, so the manual just names them.

| Path or field | Content |
|---|---|
| `/samples` | For [`capture`](../docs/commands.md#capture) and `watch`: the latest sampled headers, [encrypted](../docs/keyring.md) for the holders of the keyring. |
| `/relay` | Of an XDP or DPDK filter, for [`insert`](../docs/commands.md#insert): sends the SYNs of `?packets=HEX,HEX` to the router, if they are new probes for a service with the fleet's key. |
| `probes` | For the fleet commands: `log_id`, `first_index` and hexadecimal `records` of the [probes](../docs/commands.md#probes) seen, from `?probe_index=N` on. |

`status` and `watch` also apply that threshold to the sum of the nodes' `excess_rates`, so they name a flood that is spread over the
servers. Its `rate` is that sum, and its start is the time at which the command saw it. Only a flood that a node names shortens the waits
of `insert` and `watch`.

Under systemd a node has started once it is ready or after 1 s, and shows the text of `/ready` as its status. The alerts catch a 30 s pulse at any scrape
interval up to a minute.
