# A go command failed after root had used its local directory

**Who found it.** Independent testing of the clients.

**How it showed.** After `sudo -E go build`, the user's own command failed.

**Cause.** The user could not open root's copy of an output, and so could not pin it.

**Fix.** A user who does not own `poolfs-go-cache` uses `poolfs-go-cache-UID`. Readable files would not suffice, since
`fs.protected_hardlinks` forbids the pin.

**Test.** `tests/regressions/connectors/go_command_fails_after_root_used_local_directory.py`.
