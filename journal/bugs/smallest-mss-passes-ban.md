# A client with an MSS of 536 passed a ban (G4)

- **Symptom:** behind a filter, `maxseg size 1-536 drop` admitted a client with MSS 536, SACK and no timestamps.
- **Cause:** the lowest profiles stand for 536 to 1,219, and the reconstructed SYN of a client with SACK has 1,219.
- **Fix:** a SYN with exactly 536 and no timestamps gets no SACK, so a profile with SACK proves at least 537. Only the issuer changes. Every release validates these cookies, so the
  revision stays 3. A filter of 0.3.0 still offers SACK, until it is upgraded.
- **Cost:** such a client loses SACK, and with it window scaling. The responder has three more operations for each vector of SYNs; I did not measure them.
- **Test:** `test_rule_against_a_small_mss_is_exact_without_timestamps`, and the vectors named "SACK declined".

**Left:** a client with 537 to 1,219 and neither option shares profile 0 with the banned ones, and hangs. All 32 profiles are in use, and none of these was built:

| Option for that client | Why not |
|---|---|
| Profile 4, which has SACK | The server would wait for SACK blocks that never come, and recover each loss by a timeout, also on hosts without the rule. |
| Profile 30, which needs timestamps | It says that both sides scale, so the client would read the server's window as 128 times too small. |
| A 33rd profile, by a second tag | It is within the forgery bound, but 0.3.0 would refuse the cookie. |
