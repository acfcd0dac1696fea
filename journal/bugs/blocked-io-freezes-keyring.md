# A blocked log or file system froze a ready node's keyring

- **Found by** model testers of the guards and of the key commands.
- **Symptom.** With stderr blocked, a node loaded no further generation, stayed ready and reset clients. With its keyring on a stalled file
  system it reported no error. In both cases it ignored SIGTERM.
- **Cause.** The thread that read the source also wrote the log, a file read had no timeout, and the exit joined that thread.
- **Fix.** In daemons one thread writes the log. A caller waits up to 500 ms for its line, so that a crash loses none, and not at all while
  the thread is blocked. The clock thread reports a read that has lasted 6 s, and the exit abandons it after 2 s.
- **Set aside.** Polling stderr before each write needs no thread, but a file on a stalled disk always polls as writable.
- **Cost.** One thread. Lines beyond 256 KiB are dropped and counted. A blocked read is not repeated until it returns.
- **Test.** `test_blocked_log_stops_neither_the_reads_nor_the_exit`, `test_blocked_read_is_reported_and_does_not_delay_the_exit`.
