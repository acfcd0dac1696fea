# A restarted server did not wait for a late key

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** behind a filter and with direct health checks, a server restarted during an emergency rotation and got the key 1.5 s after its clients' completions.
  It reset 10 of 10. Without the restart it served all.
- **Cause:** only [evidence of a filter](emergency-rotation-hangs-greeted-clients.md) keeps a health check from ending the wait. It ended with the process,
  and no connection can renew it before the key arrives.
- **Fix:** a process that inherits another's state assumes a filter for 10 s, as long as the evidence lasts. Storing the evidence would change a persistent map.
- **Cost:** in those 10 s, a lost session's bare ACK waits 5 s for its reset without a filter too. A first start, as after a reboot, assumes nothing,
  because it has many lost sessions to reset.
- **Test:** `test_health_checks_behind_a_filter_do_not_end_the_wait_for_a_key`.
