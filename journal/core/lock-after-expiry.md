# A lock between a pause and the next heartbeat

`lock-faults` reported EIO from a lock and read that overlapped no pause. Only the heartbeat revived an expired host.
Until then the host could get a lock, and any other host could break it at once.
`LockTest.LockThatPrecedesTheFirstHeartbeatAfterAnExpiryIsNotBroken` reproduces this.

| Option | Outcome |
|---|---|
| Send a heartbeat first if the last one is old | Not built. A paused machine's clock can stand still |
| Store the live state in the lock's transaction | Not built. So far, no transaction changes a host record's value |
| Revive with a plain CAS, and retry the transaction | Livelocked on remote pools, which nine simulator tests showed: each retry used the stale hint of the record |
| The same, with a validation before the retry (chosen) | The lock tests and 40,000 seeds pass. The added load in each grant is not timed |

The monitor must still protect the open inodes after an expiry (R9). The grant sets `has_seen_expiry`, and the heartbeat
takes that flag before it loads the record, so the expiry has ended when it is reported.

## Two failures of the scenario itself

With server restarts, 6 of 30 runs under load got EIO from calls of every kind, and 00f87b7 removed the restarts. That hid a regression.
Since cad2f56, the FLUSH of a handle that ever had a lock marks its locks as closing in the pool. The harness's `execve` of the new
server closed such descriptors, and so waited for that server. Any program that held a lock file had the same problem.

| Option | Outcome |
|---|---|
| Mark only while a lock is held | Not enough: `flock FILE make` holds it |
| Mark only if the closer took the lock | Wrong: after `flock 9` in a shell, another process makes the last `close` |
| Skip the mark during a known outage | Not enough: the FLUSH itself can be the first to find the server gone |
| Mark on another thread, and stop waiting once a server is unreachable (chosen) | A paused server still delays the first `close` until the outage is detected, after 5 s |

The host's own lock requests wait for the deferred marks. Another host can find the lock held until this one has reconnected, as after a `close` that timed out.

One of 30 runs also hung with host 0 stopped. The harness waited for every thread of the daemon to stop, but one that waits
for a request on its own mount stays in state D.

A waiter that never proceeded would only have hung the scenario. The pause now ends after 64 s, and the checker reports the waiter.
The first version of that still hung with `lock-of-expired-host-is-not-broken.patch`, because it joined the waiter before the holder had unlocked.
