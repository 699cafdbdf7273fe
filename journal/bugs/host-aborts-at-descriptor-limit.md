# A host aborted at its descriptor limit

**Who found it.** Independent testing of the core and the library.

**How it showed.** A program that links the library had all descriptors in use for 3 s, and died of SIGABRT in a background thread. So did a mount with many idle clients.

**Cause.** Each random number opened `/dev/urandom`, and threw if it could not.

**Fix.** `getrandom(2)`, which needs no descriptor.

**Test.** `tests/regressions/core/host_aborts_at_descriptor_limit.py`.
