# An empty bearer token aborted the mount

**Who found it.** Independent testing of permissions and guards.

**How it showed.** `Authorization: Bearer ` with no token, as `curl` sends for an unset variable, ended the daemon with `std::out_of_range`. No credential was needed.

**Cause.** `find_header()` trims trailing blanks, so the view had 6 bytes. `strncasecmp()` compared 7 bytes of the C string behind it, and `substr(7)` threw.

**Fix.** Compare the size of the view first.

**Test.** `tests/regressions/access/empty_bearer_token_crashes_daemon.py`.
