# A full conntrack table hung a cookie client

- **Found by** a model developer, with a new guest test.
- **Symptom:** the table stayed full for over 60 s. A client that waited for a greeting was neither served nor reset.
- **Cause:** conntrack dropped the reconstructed SYN. That looks like a ban, and a banned client is forgotten without a reply.
- **Fix:** when such a hold ends, the process resets the client if the table is within 1/32 of its limit.
- **Cost:** meanwhile a banned client gets that reset too.
- **Test:** `test_kernel_full_conntrack_table.py`.
