# A filter without its process dropped sessions after a change of its MAC address

A model tester of the filter found it. 20 of 20 sessions got no reply, while BGP and BFD stayed up.

**Cause.** The program compared each frame's destination with a copy of the address that only the process updated.

**Fix.** For a frame with another destination, the program reads the receiving device's address, and adopts it if they are equal.
`bpf_cast_to_kern_ctx` would need Linux 6.2, so it uses `bpf_probe_read_kernel`. Confidentiality lockdown refuses that helper. At first the program
loaded without this step there, which kept the fault (F12). The filter now refuses to start, and names integrity lockdown as the fix.

**Cost.** Five helper calls for each broadcast, multicast or flooded frame, and one comparison for each session frame.

**Test.** `test_a_new_mac_address_is_followed_without_the_process` in tests/linux/test_xdp_interface.py.
`test_confidentiality_lockdown_is_refused` simulates the kernel's refusal of the helper.
No test runs under a real lockdown.
