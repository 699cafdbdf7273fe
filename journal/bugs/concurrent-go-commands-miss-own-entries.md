# Concurrent go commands miss own entries

**Who found it.** Independent testing of the connectors.

**How it showed.** Two `go list -compiled` commands on one host failed with "cache entry not found".

**Cause.** An action's link was replaced by `unlink` and `symlink`, and the download behind it remembered a miss.

**Fix.** A command answers from a table of its own puts, and links are replaced by `rename`.

**Test.** `tests/regressions/connectors/concurrent_go_commands_miss_own_entries.py`, `CommandKeepsItsOwnEntry`.
