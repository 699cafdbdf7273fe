# An eviction of pages delays every save on an overloaded machine (open)

**Who found it.** The recorded histories, several at a time, at a load of about 150 on 32 cores.

**How it shows.** An unlock, a `close` or a rename took 3 to 4 s on a host without a fault, in 2 of 22 histories.

**Cause.** An unlock evicts unused pages on the thread `fuse-pages`. That call waits for a kernel worker on other CPUs, under a mutex that all daemons of the machine share.
Samples of kernel stacks showed it in `__lru_add_drain_all` for up to 0.64 s. Meanwhile, each WRITE that needs a page reference from that thread waits for its timeout of 100 ms, and a save waits for all WRITEs.
The failed records have many calls of 100 ms during the stall. No full stall occurred in the 12 sampled histories, so this chain is inferred.

**Wrong guess.** A handover of the mapping lock, since the delays were near multiples of a second.

**Fix.** None was tried. A separate thread for the eviction should do. Omitting the reference would leave more lost stores undetected.

**Test.** None shows it dependably. The history's checker does not excuse it.
