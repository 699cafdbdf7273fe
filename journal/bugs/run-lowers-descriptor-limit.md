# Under `poolfs run`, a process gets EMFILE two descriptors early (open)

**Who found it.** Independent testing of the clients. Version 1.1 has it too.

**How it shows.** With an `RLIMIT_NOFILE` of 1,024, a connected process could open 1,019 files instead of 1,021.

**Cause.** The library's socket and its watch of the mount table count against the limit. It gives them up only if a call names their numbers.

**Not tried.** Detaching and repeating the call at EMFILE. The library does not intercept every call that creates a descriptor.
Nor does it see the result of those that it does: its stub jumps to libc, which keeps the variadic arguments and the return address. So the fix is not small, and would be partial.
Descriptors above the soft limit would not help either, if the hard limit is the same.

**Test.** `connectors/run_lowers_descriptor_limit` is an expected failure.
