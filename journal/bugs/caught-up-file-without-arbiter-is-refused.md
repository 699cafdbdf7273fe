# A file that had caught up could not be promoted while no arbiter ran

**Found by** independent testing of durable pools.

**How it showed.** After a power loss, two machines booted before the third. `status` showed "32.0 MiB of 32.0 MiB caught up". The primary's machine was lost, and `promote --force` refused the other file in 5 of 5 runs.

**Cause.** Only a ticket made a target complete, and a ticket needs an arbiter.

**Fix.** A sole primary ends the copy with `kLogCopyEnd`, and holds each later reply for that target (rule 28). The target's term is one below the primary's, since the primary continues alone if the log closes.

**Cost.** One more round trip and one more flush in each join. Without an arbiter, calls take as long as with a backup.

**Tests.** `tests/regressions/disks/caught_up_file_without_arbiter_is_refused.py`, the sweep `restart_without_arbiter`, and `TargetWithoutATicketLacksNoConfirmedWriteOnceItsCopyHasEnded`. They catch the defects `replication28-*`.
