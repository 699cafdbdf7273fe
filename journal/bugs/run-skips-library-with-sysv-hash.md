# `poolfs run` skipped a library's wrappers

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** A library that was linked with `--hash-style=sysv` defined `fsync`. Under `poolfs run`, libc's function ran instead.

**Cause.** The search for the next definition read only `DT_GNU_HASH`.

**Fix.** It reads `DT_HASH` too.

**Test.** `tests/regressions/connectors/run_skips_library_with_sysv_hash.py`.
