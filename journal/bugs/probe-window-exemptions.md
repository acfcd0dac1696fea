# A flood with the probes' window got their exemptions

- **Found by** a model tester of the guards.
- **Symptom:** with `--xdp`, SYNs with the window 0xfa4d were never shed, and sessions lost 40% of their segments. A flood of up to 2,000 such
  SYNs per second did not keep its service on cookies, so late clients were reset.
- **Cause:** two places took the window, a public constant, for proof of a probe.
- **Fix:** both require the probe's MAC and its first arrival. The XDP program checks them without recording the probe, since it may still pass the
  SYN to the tc program.
- **Cost:** one more SipHash in XDP for a real probe, or for an imitation that guesses 8 bits of the key.
- **Tests:** `test_kernel_probe_imitations.py`. The test of a hold's end had sent imitations in place of `watch`'s probes, and now sends real ones.
