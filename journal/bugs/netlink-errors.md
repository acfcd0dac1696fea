# Netlink errors hid a route or stopped the server

- **Found by** reading the code.
- **Symptom and cause:** `look_up_route` took every error, such as `ENOBUFS`, for an unreachable route, and the server kept that until the routes changed.
  An error while it listed the sockets in a flood ended the process.
- **Fix:** only the errors of a missing or rejecting route mean unreachable; others fail the check, which is repeated. A failed listing keeps the current bitmap,
  which has every socket, and is repeated after 1 s.
- **Tests:** `FailedRequestIsNotAnUnreachableRoute` and `FailedRebuildKeepsTheCurrentBitmap`.
