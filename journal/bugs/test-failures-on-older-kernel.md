# Failures of tests/linux on Linux 6.12

An earlier run in an emulated guest failed 14 of about 790 cases, and one of them reset 62 of 260 clients. A model developer ran the directory
again at c5804c8, for 40 minutes, in four to six guests of Linux 6.12.117 with 3 emulated CPUs each. They shared 6 cores with other work.

**585 of its 1,576 cases ran:** 526 passed, 48 were expected failures, and 11 failed. No failure was traced to the product.

| Part | Cases that ran | Test functions with a case that ran |
|---|---|---|
| `kernel/` | 527 of 1,287 | 416 of 467 |
| `test_xdp_*.py` | 58 of 84 | 56 of 58 |
| The other 15 modules: routing, fleets, probes and the labs | none of 205 | none of 126 |

The order was one case of each function, then a second one. The 128 cases marked `guest` came last, because CI runs them; they cover the
other 53 functions of the first two parts.

**The 62 resets did not recur, and remain undiagnosed.** The test that has 260 clients, `test_client_connects_once_for_every_order_and_loss`,
passed in all 16 cases.

## Differences of the guest's kernel

| Failed | Cause |
|---|---|
| 7 cases of `test_kernel_netfilter.py` that call `move_server_to_bridge` | Debian builds br_netfilter as a module, and nothing had loaded it. |
| `test_bridge_port_is_named` | An earlier test had loaded it. On 6.12 a cookie passes through a bridge only without br_netfilter, so the server was rightly unready. |

**Fix, in the tests.** In a guest, `move_server_to_bridge` loads the module, and the second test turns it off for its namespace. All eight ran
again in a guest: seven passed, and one is an expected failure.

## Slow emulation

These three tests are unchanged.

| Failed | Evidence |
|---|---|
| `test_ack_and_rst_floods_are_dropped_beside_clients_and_sessions`: XDP dropped nothing | The guest sent about 1,100 segments per second, and XDP passes 2,000 per CPU. It also fails in a 7.3 guest, and passes natively. |
| `test_each_waiting_client_behind_nfqueue_is_accepted_once`: 1,062 of 1,138 clients timed out, and then 1,002 of 1,158 | It also fails in a 7.3 guest (1,064 of 1,163), and passes natively. Its NFQUEUE consumer is a Python thread, which probably cannot keep up with 100 clients per second. That was not measured. |
| `test_no_connection_fails_during_an_outage_under_a_flood[crash_repeatedly-auto]`: 1 of 4,723 clients got no echo in time | It took 274 s on the overloaded cores, and passed in 97 s beside fewer guests. Slowness is the likely cause; without a capture, a rare hang is not ruled out. |
