# A punch freed the block of a page that another host had just mapped

**Who found it.** A reading of the reservation code. The simulator confirmed it.

**How it showed.** A host paused before the commit of a hole punch. Another host mapped the file and faulted a reserved page in. The punch then freed that block, so the write-back would fail on a full pool.

**Cause.** The punch only compared the lock record (R2), and a fault on reserved blocks commits nothing. Trimming spare blocks had the same mistake, and checked the lock only in its first step.

**Fix.** `find_mapping_host` adds the lock record to the write set, and each step of a trim calls it.

**Test.** `ReservedBlocksTest.PunchKeepsTheBlockOfAPageThatWasMappedMeanwhile`.
