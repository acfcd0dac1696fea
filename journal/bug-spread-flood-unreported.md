# `status` named no flood that was spread over the servers

- **Found by** a model tester of the operator's tools.
- **Symptom.** With 12,000 SYN/s on 8 servers and no filter, `status` printed "Flood: none", and `watch` logged the flood's end at `remove`.
- **Cause.** Each node applies the threshold of 2,000 packets/s, and `sum_floods` adds only the floods that they name.
- **Open.** No fix was tried. The nodes could report their unexplained rate for each kind and service, also below the threshold. `sum_floods` also decides whether
  `insert` waits for cookies and how `watch` judges losses, so those need tests with such a flood.
- **Expected failure.** `test_status_names_a_flood_on_the_servers`.
