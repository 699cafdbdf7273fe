# `mount --replace` failed for a long URL

**Who found it.** Independent testing of the operator's tools.

**How it showed.** "cannot set the mount option source: Invalid argument".

**Cause.** `fsconfig()` copies its value with `strndup_user(_value, 256)`. `mount()` allows 4,096 bytes.

**Fix.** The source is shortened to 255 bytes. Only the mount table shows it.

**Test.** `tests/regressions/operations/replace_fails_for_long_pool_url.py`.
