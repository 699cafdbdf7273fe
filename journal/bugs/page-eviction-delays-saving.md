# An eviction of pages delayed every save on an overloaded machine

**Who found it.** The recorded histories, several at a time, at a load of about 150 on 32 cores.

**How it shows.** An unlock, a `close` or a rename took 3 to 4 s on a host without a fault, in 2 of 22 histories.

**Cause.** An unlock evicts unused pages on the thread `fuse-pages`. That call waits for a kernel worker on other CPUs, under a mutex that all daemons of the machine share.
Samples of kernel stacks showed it in `__lru_add_drain_all` for up to 0.64 s. Meanwhile, each WRITE that needs a page reference from that thread waits for its timeout of 100 ms, and a save waits for all WRITEs.
The failed records have many calls of 100 ms during the stall. No full stall occurred in the 12 sampled histories, so this chain is inferred.

**Wrong guess.** A handover of the mapping lock, since the delays were near multiples of a second.

**Fix.** Evictions have their own thread, `fuse-evict`. While one has exceeded its 2 s, later ones are skipped, and the handover ends the mapping lock in their place. Omitting the reference would have left more lost stores undetected.

**Cost.** One more thread. The unlock that evicts still waits for that, for up to 2 s.

**Test.** `mount/slow_eviction_delays_saving` blocks the eviction with seccomp, and shows that a save no longer depends on it. The histories were not repeated at that load.
