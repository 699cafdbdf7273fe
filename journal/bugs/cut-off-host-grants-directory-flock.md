# A host that was cut off granted a directory's `flock`

**Who found it.** Reproducing the limit of [an earlier fix](directory-flock-after-pause.md) with an outage in place of a pause.

**How it showed.** A host had a directory open and lost its server. After its lease another host took the lock, and the first host granted it to
its old descriptor for as long as the outage lasted.

**Cause.** A host took its [proxy lock](../mount/node-identity.md#flock-on-a-directory) only after a poll had found its lock in the pool broken. In an outage
no poll ends, and the daemon cannot open the directory either.

**Fix.** A remote host opens a directory that has been open for a second. A thread that never waits for the pool takes the proxy lock once no poll
has been answered for half a lease. The next successful poll releases it.

**Test.** `tests/regressions/mount/cut_off_host_grants_directory_flock.py`. Its first version failed in 1 of 20 runs. By reading, it took the daemon's
`O_PATH` descriptor for the open one, and a failed open was not repeated. Both are corrected.

**Cost.** One thread for each remote mount. After half a lease of outage, `flock` waits and `LOCK_NB` fails.

The open in advance [made unmounts fail](unmount-after-directory-close-gives-ebusy.md), and missed an outage within a second of the open.
[An open during the outage](newly-opened-directory-grants-flock-in-outage.md) now comes first, and the earlier descriptor is [its fallback](cut-off-unprivileged-daemon-grants-flock.md).
