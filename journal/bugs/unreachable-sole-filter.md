# A new command does not blame a sole filter that receives nothing

Open.

- **Found by** a model tester of the operator's tools.
- **Symptom.** With the only filter in the path and all traffic to it lost, `status` exits with 0 ("Not verified: no probe ... reaches a node"), and a `watch`
  that starts afterwards ejects nothing in 7 s. `insert` undoes such an insertion.
- **Cause.** `record_service_outcome` discards losses until a probe has reached the fleet, because this machine may have no route to the service.
- **Attempt, undone.** Losses also counted if the sole filter saw no packet and no server opened a connection. An idle, healthy fleet looks the same
  to a machine without a route: `insert` then removed a healthy filter in `StatusAndInsertReportEachOtherStateAsWhatItIs`.
- **A fix** needs evidence of this machine's route, such as a record that an earlier command's probes arrived.
- **Test.** `test_status_fails_if_no_packet_reaches_the_sole_filter` is an expected failure.
