# The parent is stale after a move (open)

**Who found it.** Independent testing of the documented limits.

**How it showed.** `..` and `getcwd` give the old parent, for up to about a second after another host's move.

**Cause.** `follow_dotdot` and `prepend_path` follow `d_parent`, and call no file system.

**Fix.** None for `getcwd`. For `..`, `may_lookup` first calls `fuse_permission`, which sends a request only with `default_permissions`.

In Linux 6.12.124, `d_parent` follows another host's move only in `d_splice_alias`, after a LOOKUP reply. No timeout changes it, so the other host's
rename would have to wait for this daemon, however long that is paused.

**Test.** `tests/regressions/limits/parent_is_stale_after_move.py`.

**Attempt.** With `--allow-other`, which sets that option, the script passed 3 of 3 runs. It did not become the default: `getcwd` stays stale, every mount would get [the stale owner](new-owner-cannot-set-times.md), and a build cache loses about a third of its throughput.
