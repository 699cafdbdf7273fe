# What a replica must prove before it wins

## The problem

Any small packet, in one direction, counted as proof that a replica can serve. A machine with [a wrong MTU](../bugs/machine-without-large-packets-keeps-or-wins-roles.md),
or behind [a rejecting firewall](../bugs/reset-log-lets-unreachable-primary-win.md), therefore won against its healthy partner, and then had the only copy.
The simulator listed 17 faults by hand, and had neither resets nor size limits.

The missing invariant: a replica wins only after large packets have passed in both directions, to a host and to the arbiter. Each missing proof delays its claim by 2 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who notices a link without large packets? | The backup, from the log's size in the primary's status | An idle log has no large record, although reads fail |
| | Probes of 9 KiB in the log, which the target returns (chosen) | The existing timeout for acknowledgements does the rest. A probe at the log's start keeps the faulty machine from catching up, and from taking the role back |
| What counts as contact with a host? | Any request after the log has ended | Requests also arrive in a cut of one direction |
| | Only a delivered reply to a batch | A claiming primary delivers none, and an overloaded one would hand over |
| | A field in the request that repeats the claim's ID | Hosts of level 1 lack it, so each stop of a rolling upgrade would pause them for 2 s |
| | A second request on the same connection (chosen) | It needs nothing new from a host. The status between both is padded, and so is the second request |
| Who notices that only the hosts' packets are limited? | The primary, by counting only large exchanges as contact | A host that is idle, or has only small calls, would look cut off |
| | Padding on every poll | 18 MB/s for each replica of 1,000 idle hosts |
| | A host that is stalled for 150 ms probes the primary, and then the backup (chosen) | It costs nothing without a stall. Two lost probes are required, since one host with a lossy link would otherwise move the role. An overloaded primary is not probed |
| How long does a claim wait without hosts? | Five timeouts, as before | It hung the tests that kill a server under a timeout of an hour, and would leave such a pool without a primary for five |
| | 1.6 s more than the timeout, and at most 3.2 s (chosen) | The partner may learn of the log's end one timeout later |

## Wrong guesses

The plan deferred every claim and left rule 8 alone. But a candidate withdrew 100 ms after it saw its primary claim, and the primary then served without any proof.
With deferred claims that would have been the usual outcome. A candidate now withdraws only if it has lost, or its arbiter has restarted, refuses connections, or is silent for a timeout.

The plan padded only the messages to the arbiter. In the simulator, a machine whose large packets reach only the arbiter needs the padded status as well.

The first version required the padded exchange with the arbiter for every claim. An arbiter behind a wrong MTU then [prevented every failover](../bugs/arbiter-without-large-packets-prevents-failover.md).
The second let a host's answer replace that exchange. A machine whose large packets reached only hosts then [won again](../bugs/server-without-large-packets-to-peers-wins.md).

Without a prompt poll, each failover took the hosts' stall timeout of 100 ms. The partner then counted as silent, and three such failovers excluded it under rule 22.
A host now polls when its connection to the backup fails, at most once a second.

## The simulator

`ReplicaCutTest` cuts the primary or the backup from each subset of partner, arbiter and hosts, in each direction, by dropping, by resets, or by a size limit. It also cuts the arbiter a second earlier.
That is 224 cases for each mode. Each requires continuous service from 3.5 s on (4.5 s if only hosts lose large packets), and that the loss of a machine that hosts cannot use loses nothing.

## Cost

The longest `pwrite` of one host, in a ring of three on loopback, on a machine with a load average of 50 to 150:

| Fault | f48d4732 | Only one poll after the backup's failure | Fast polls for 100 ms (chosen) |
|---|--:|--:|--:|
| SIGKILL | 9 to 34 ms (6 runs) | 28 to 172 ms (6) | 25 to 32 ms in 9 of 10 runs, and 141 ms once |
| SIGSTOP | 436 and 449 ms | 449 and 454 ms | Not measured |

The single poll often arrived before the primary had seen its log close. Without hosts, a failover waits 2 s. Each log carries 36 kB/s of probes (calculated).

A ring was upgraded from f48d4732 and rolled back, one machine at a time, beside three writers, in memory and on disk. Each mix also had a kill of an old and of a new server, and a restart of all three.
No call failed, every write was read back, and `fsck --data` passed.

## What remains

With a `--failover-timeout` above about 3 s, a primary that sees a reset can win before its partner has noticed the silence. It would have to announce its claim through the arbiter.
A host whose small calls keep succeeding is not stalled, and sends no probe until its large calls occupy it for 150 ms. The first limit of 500 ms [exceeded the period of heartbeats](../bugs/heartbeats-hide-packet-size-limit.md).
