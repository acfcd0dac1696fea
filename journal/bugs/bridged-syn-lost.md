# With rules of the bridge family, cookie clients hung

- **Found by** a model tester of the fix for [bans in that family](bridge-netfilter.md), which had caused it.
- **Causes:** a tc classifier on the port overwrote the `tc_index` that marked the reconstructed SYN. The search for the port ended after 2,048 addresses, and missed a port that learns none.
- **Fix:** the program recognizes the SYN by its pending verdict. It searches 262,144 addresses, and then takes the oldest port that learns none.
- **Rejected:** any other port. The bridge would learn the sender there.
- **Cost:** each SYN that reaches tc checks for such rules, and on such a bridge costs a hash. The search is linear in the number of addresses. Not measured.
- **Test:** `test_bridge_rules_hang_no_cookie_client`.

**A ban in a port's ingress chain** now holds too, because the SYN takes that path on a host with any ingress chain.
[Other lower devices](ingress-ban-of-lower-device.md) are still open.
