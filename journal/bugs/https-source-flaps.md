# After one failure, every second read of an HTTPS source failed

- **Found by** a model tester of the key commands.
- **Symptom.** After a certificate's renewal, reads alternated between the old connection and a new one, so no rotation could start.
- **Cause.** `CURLOPT_FRESH_CONNECT` left the failed connection in libcurl's cache, which preferred it for the read after next.
- **Fix.** A failure replaces the whole transfer, which closes its connections.
- **Cost.** None.
- **Test.** `test_connection_of_a_failed_read_is_not_used_again`.
