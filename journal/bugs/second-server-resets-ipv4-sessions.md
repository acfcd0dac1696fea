# A second server reset half of the IPv4 sessions, or never joined

- **Found by** a model tester of the fleet fixes.
- **Symptom.** A server that joined a group of one reset 52 of 100 IPv4 sessions. After a restart of `sync-server-groups` or a carrier loss, it never joined.
- **Cause.** IPv4 looks up no bucket in a group of one member. So neither packets nor `mark_buckets_busy` marked a bucket as used.
- **Fix.** A sole server gets two members. The script also repairs a group of one that it finds, and marks its buckets before the next change.
- **Cost.** One more nexthop. A server that joins then gets the weight of both members.
- **Test.** `test_a_second_server_gets_no_used_ipv4_bucket`.
