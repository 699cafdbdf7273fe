# poolfs run: aborts sanitized program with own options

**Who found it.** Independent testing of the clients.

**How it showed.** A program with AddressSanitizer refused to start if its caller set `ASAN_OPTIONS`.

**Cause.** That replaced the `verify_asan_link_order=0` of `poolfs run`.

**Fix.** The library also gives the option through `__asan_default_options()`. A program that replaces both the variable and the function must add the option itself.

**Test.** `tests/regressions/connectors/run_aborts_sanitized_program_with_own_options.py`.
