# Version 1.1 could share a pool with this version

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Both versions joined one pool, although the older one writes no path guards and ignores eviction marks.

**Cause.** The changelog asked for a joint upgrade, and nothing enforced it.

**Fix.** A host sets feature bit 32, which version 1.1 refuses. Each incarnation of 1.1 has bit 1 set, so new ones clear it, and no host joins beside one that has it. The protocol is version 4, so that a fenced older host cannot rejoin either.

The first attempt made that check in every pool. The fuzzer showed that one flipped bit of a host record then refused every join, so it applies only until the feature bit is set.

**Test.** `FormatVersion2Test.FirstHostSetsTheFeatureBit` and `ObsoleteStateTest.JoinIsRefusedUntilAHostWithoutPathGuardsIsFenced`. The original script needs both binaries, so CI does not run it.

## The same for version 1.2

Feature bit 512 kept 1.2 from joining later, but both tests for a running older program still recognized only the versions up to 1.1. A new mount joined beside a mount of 1.2.0, whose rename then detached the new host's tmpfs.
One new `export` set the bit in a pool that 1.2.0 was using, which could then not mount it again. The same happened beside an idle memory server of 1.2.0.

Each incarnation of 1.2 has the bit with the value 4, so new ones clear it too. A server of 1.2 locks byte 3 of its file, so a current one locks byte 4. **A new bit in `kHostFeatures` needs both changes again.**

The alternative was to treat every joined host of a pool without the feature bits as an older one, which needs no change in later releases. But `poolfs fence` claims a record without setting the bits, and would be reported as an older host.

**Test.** `ObsoleteStateTest.JoinIsRefusedUntilAHostWithoutMountMarksIsFenced` and `FormatVersion2Test.FirstHostRefusesToJoinBesideAnOlderServer`.
