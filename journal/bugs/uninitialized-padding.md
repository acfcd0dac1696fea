# Nodes built with Clang failed to start on Linux 6.18.44

CI's ThreadSanitizer build showed it: "cannot read a BPF object's attributes: Argument list too long".

**Cause.** `bpf_prog_info` ends in four bytes of padding, which `{}` need not clear. That kernel requires every byte after the last field that it
knows to be zero. libbpf checks its option structures in the same way.

**Fix.** Each such structure is cleared with `memset`.

**Cost.** None.

**Test.** The padding's content depends on the compiler. The sanitized builds' tests of tests/linux show it on that kernel.
