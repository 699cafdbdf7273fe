# Hosts that vanished used up the host records

**Who found it.** Independent testing at scale.

**How it showed.** Remote runners mounted, wrote for 3 s, and were killed together with their state files. With the default lease and 256 records, every mount failed with EUSERS from second 216 on,
for good. Beside one permanent host, mounts failed for 19 minutes while 254 records were `expired`. Runners that lived for less than a lease expired nobody, so the dead ones' open files could not be evicted.

**Cause.** A heartbeat's age existed only in the memory of each observer, and started at 0 in each. And a join took only free and dead records, although fencing a remote host is always safe.

## Options for an age that needs no observer

| Option | Result |
|---|---|
| Pool time minus the heartbeat's pool time | An outage of the server, or a step of the pool time, makes every heartbeat old at once. The first host to reconnect would expire the rest |
| A second clock that runs only while some host runs | The heartbeat's 16 bytes are full |
| The server's uptime | It shows neither a pause nor a network outage, and a mapped pool has no server |
| **The first, counted only from the end of the latest gap in the clock word** | Chosen. It takes 37 bits of one global word |

Whoever raises the clock word by more than a quarter of the lease first stores the *resume time*. That is the share of an outage which the old rule counted too. An observer's own count remains as the fallback.

Three cases made the plain subtraction wrong, and each has a guard:

- A new owner of a record still shows its predecessor's heartbeat. So the age counts only if the host information, which is written later, has the record's incarnation.
- A host that resumes with clocks that stood still first stores an old time. So a heartbeat must also stay unchanged for a second.
- An operation can end an expiry before any heartbeat. An observer that sees this starts its own count again.

Revocation now follows after the documented ten leases. It took eleven, because the expiry reset the count.

## A join without a free record

It fences the expired remote host with the oldest heartbeat, by a CAS that fails if that host has resumed.

**A wrong guess:** that the pool time would show an idle night. It does not. A host that joins beside silent, unexpired hosts continues from their last time, so that its own clock cannot move the pool.
Nothing in the pool tells such a night from an outage that ended a moment ago. The join therefore watches for 10 s, in which every healthy host reconnects, and then lets wall clocks count too.
It uses the earliest clock of itself and the running hosts, and only if no outage is recorded after the heartbeat. It expires all overdue hosts, so only the first join waits.

**What remains.** Ordinary monitors do not use wall clocks, since one skewed host could then break the locks of a briefly paused one. So while no host runs, dead hosts do not age, and their open files stay protected until hosts have run for a lease in total.
A joining host whose clock is over a lease ahead fences early if no record is free and all other hosts have been silent for 10 s.

## Result

One join a second, each runner with three open files and killed after 3 s, with default options: about 123 records are live and 133 expired, the live ones hold about 370 files, and the reservations stay near 64 MB.

**Tests.** `HostFarmTest`, and `servers/vanished_runners_use_up_host_records`, which fails at the ninth runner without the fix.
