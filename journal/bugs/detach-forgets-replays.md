# `detach` dropped the replay memory while its cookies were valid

- **Found by** a model tester who checked a record of requests across the documented rollback.
- **Symptom.** After `server detach` and a new start, a late copy of a served request reached the application again. With a `validity_s`
  above 120, `detach` also reset genuine cookies.
- **Cause.** The drain lasted a fixed 120 s, but a cookie validates for up to three slots, 210 s by default.
- **Fix.** By default the drain lasts until every slot key that was live at its start, or at a completion during it, has left the lease.
- **The first version had no minimum.** A model tester showed that an emergency rotation then ended the drain before it could detect a
  filter. It now lasts at least the former 120 s.
- **Cost.** A default `detach` takes 130 to 210 s instead of 120 s, and up to 60 s more if completions arrive during it.
- **`--drain-time-s`, `--force` and a lease that ended first** still lost the memory early. `detach` now binds the replay set, but no cookie key, to the
  filter of an orphaned loopback socket, which Linux frees once the cookies have expired. A start finds it [as it finds another
  interface's](replay-on-second-interface.md). A file or a pinned map would need someone to delete it. That keeps 32 MB and the network
  namespace for 220 s by default.
- **Test.** `test_detach_outlasts_the_cookies_that_it_would_forget`, `test_emergency_rotation_does_not_end_the_drain`,
  `test_replay_is_refused_after_a_forced_detach_or_an_upgrade`.
