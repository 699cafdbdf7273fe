# go command fails at descriptor limit

**Who found it.** Independent testing of the connectors.

**How it showed.** Commands failed under `ulimit -n 1024`.

**Cause.** Each pin was a descriptor with a shared `flock`.

**Fix.** A pin is a hard link in a directory of the command, and trimming skips a file with two links. One locked file shows that the command lives. Byte-range locks on one file were rejected, since the kernel searches them linearly.

**Test.** `tests/regressions/connectors/go_command_fails_at_descriptor_limit.py`, `PinsNeedNoDescriptorsAndEndWithAKilledCommand`.
