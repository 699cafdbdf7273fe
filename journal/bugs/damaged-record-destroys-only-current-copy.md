# One flipped bit let `promote --force` destroy the only current copy

**Who found it.** Independent testing of the fixes for recovery.

**How it showed.** A bit of the replica record flipped while all servers were stopped. The member waited, `promote` offered `--force` for the stale copy, and 2,000 confirmed blocks were lost. Version 1.1.0 recovered.

**Cause.** The [new check code](damaged-term-prevents-catch-up.md) made the whole file count as damaged.

**Fix.** The code has 21 bits, so trying all 128 flips corrects one bit. A first attempt to reproduce the bug had failed, and only added a remedy to the documents. That remedy still applies to wider damage.

**Test.** `tests/regressions/servers/damaged_record_destroys_only_current_copy.py`.
