# Version 1.1 could share a pool with this version

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Both versions joined one pool, although the older one writes no path guards and ignores eviction marks.

**Cause.** The changelog asked for a joint upgrade, and nothing enforced it.

**Fix.** A host sets feature bit 32, which version 1.1 refuses. Each incarnation of 1.1 has bit 1 set, so new ones clear it, and no host joins beside one that has it. The protocol is version 4, so that a fenced older host cannot rejoin either.

The first attempt made that check in every pool. The fuzzer showed that one flipped bit of a host record then refused every join, so it applies only until the feature bit is set.

**Test.** `FormatVersion2Test.FirstHostSetsTheFeatureBit` and `ObsoleteStateTest.JoinIsRefusedUntilAHostWithoutPathGuardsIsFenced`. The original script needs both binaries, so CI does not run it.
