# Trimming takes entry from running go command

**Who found it.** Independent testing of the connectors.

**How it showed.** A command failed when another one trimmed the directory.

**Cause.** Only outputs were pinned, and not the links of their actions.

**Fix.** A command remembers its entries, and trimming keeps the links that were used since the oldest running command began.

**Test.** `tests/regressions/connectors/trimming_takes_entry_from_running_go_command.py`, `TrimKeepsTheOutputsOfARunningCommand`.
