# SQLite in WAL mode on two hosts got SIGBUS

**Who found it.** A review of the documented limits.

**How it showed.** The second host's process died at its first access to the shared index.

**Cause.** SQLite handles a failed `mmap`, but `fuse_file_mmap` sends no request. The first one that the daemon could refuse was the READ of a fault.

**Rejected.** Refusing the open or lock that precedes it while another host holds the mapping lock: that fails the hosts that map in turn, and those that use only `write`. Recognizing the `-shm` name: two hosts that start together both pass before either has faulted.

**Fix.** Nothing is refused. The holder [hands the lock over](fault-raises-sigbus-beside-slow-host.md).

**Test.** `SqliteTest.SecondHostOfAnOpenWalDatabaseConfirmsNoRowThatIsLost`, and `tests/regressions/mount/sqlite_wal_on_two_hosts_raises_sigbus.py`.
