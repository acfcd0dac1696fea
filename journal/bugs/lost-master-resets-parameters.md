# Replacing a lost master copy reset the fleet parameters

- **Found by** a model tester of the key commands.
- **Symptom.** With `tcp_timestamps=0` on the servers, the documented two commands exited with 0 and left no server ready.
- **Cause.** `keys init` starts from the defaults, and the emergency rotation inherited those.
- **Fix.** If no node holds the master copy's key, the rotation takes each parameter that is at its default from the key that most nodes
  issue with. Their replies cannot be authenticated then, so the command prints the result, and flags override it.
- **A twin.** `rotate --timestamps on`, and the other two options, made every server with that sysctl at 0 unready. Servers now report the
  sysctls in `tcp_options`, and the commands refuse before they write.
- **Cost.** To return a parameter to its default in this procedure, give the flag to `rotate`, not to `init`.
- **Test.** `test_replacement_of_a_lost_master_copy_keeps_the_fleet_parameters`,
  `test_option_that_a_server_disables_is_not_turned_on`.
