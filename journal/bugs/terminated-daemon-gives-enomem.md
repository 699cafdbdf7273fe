# Calls gave ENOMEM while their daemon exited

**How it showed.** `FaultScenario.random-faults/tcp` failed now and then: two concurrent creates on one host ended with ENOMEM after 0.3 s, without an outage.
Independently, about a tenth of the `stat` calls in flight got ENOMEM when a remote daemon got SIGTERM.

**Cause.** The scenario's `restart_host` sends SIGTERM. The end of the session stops each request with EINTR, and a lookup of a known directory
[turns EINTR into ENOMEM](terminated-daemon-answers-for-removed-directory.md). The dispatcher replaced only EINTR by ENOTCONN.
A lookup is stopped only while it waits for the server, which is why the light load of the scenario rarely shows it.
The failing run's logs were not kept, so it is an inference that this was its cause: the only other source of ENOMEM for a lookup is an outage, which takes 15 s to begin.

**Options.**

| Reply to a stopped lookup | Result |
|---|---|
| ENOMEM, and document it | A restart would look like a lack of memory, and the checker would have to accept more |
| Confirm the directory | The earlier bug: `mkdir` gives EEXIST for a removed directory |
| EINTR | It keeps the kernel's entry too, but programs expect no EINTR from `stat` or `mkdir` |
| ENOTCONN (chosen) | The kernel drops its entry, and detaches the mounts below it. The daemon's lazy unmount has done that already, and the dead connection would do it at the next lookup |

**Fix.** Once the session is stopping, the dispatcher replaces ENOMEM by ENOTCONN too. That covers every source of ENOMEM in one function.

**Test.** `mount/terminated_daemon_gives_enomem`. Its first round stops the server, so that the lookups are certainly waiting. Before the fix, 7 of its 30 calls gave ENOMEM.

## A second cause

In one of about 20 later runs, on a loaded machine, exactly one of the 30 calls gave ENOMEM. More than 60 shortened runs did not show it again.

| Wrong guess | Why it is wrong |
|---|---|
| The replies of nonblocking requests are not translated | Every lookup of a remote host is a blocking request |
| The signal that wakes the request threads precedes the stop request | Every wait for a socket repeats its call after EINTR |
| The check for killed callers stops the request | No caller gets a signal |

**Cause.** The mount serves calls before the daemon's startup has stored the host's description. If the script stopped the server in that interval, the main thread waited for it, and could not stop the session at SIGTERM.
Ten seconds later the leaving host aborted all its waits, which counts as an outage. That explains the count too: only the `O_PATH` open has no further request that could carry EIO.

**Fix.** A lookup of a known directory that fails on a leaving host gives ENOTCONN. Interrupting only the description was rejected, since every other wait between the signal and the session's end would have the same effect.

**Test.** `core/daemon_terminated_during_start_gives_enomem` drops the description in a proxy. It gave ENOMEM without the fix. The original failure's logs were not kept, so its cause is an inference.
