# A helper took a round trip for each write intent

**Who found it.** A review of intermittent tests. `TruncationTest` had exempted one seed from its limit of 160 round trips.

**How it showed.** One write took 211 round trips, where the median was 50.

**Cause.** A host that helps a transaction began at its first word, and skipped one intent with each failed batch. Returning freed blocks writes over 250 words. A host that paused late in such a commit cost each remote helper as many round trips.

**Fix.** After the first intent that it finds, the helper finds the last one by a binary search.

**Test.** `TruncationTest`, without the exemption.

**Wrong guesses.** I suspected the race for freed blocks, and then the polling of a priority request. Counters ruled out both: a write of 155 round trips had one retry and two commits.
The first fix compared all remaining words in one batch. That exceeded the 2,000 accesses that `CrashPointTest` allows, by 7.
