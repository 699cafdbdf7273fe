# The test of a damaged bitmap page failed in its set-up

**Who found it.** CI, where `servers/primary_replicates_change_of_damaged_page` failed once. Its output was not kept.

**How it showed.** With eight concurrent runs of the release build on four cores, 15 of 128 runs ended with "no page of the data bitmap is full". No run failed in another way.

**Cause.** The script was wrong, not the server. It filled the pool, truncated the file, and then needed one of the bitmap's pages to be still full. The allocator starts at random words, so the end of the file can have blocks in every page. The script also passed if no batch ever changed the damaged page, which happened in 1 of 30 passing runs.

**Fix.** The script maps the file's blocks to bits by their content, and finds the bitmap by those bits. With no host mounted, it clears one such bit in each word, so any allocation meets the damage. It now also requires that the replica reports the damage and catches up. It passed 144 of 144 runs under the same load.

**Test.** The new script fails in 18 of 18 runs if `ReplicaDriver::execute_batch` does not call `discard_unrepairable_file()`, which is [the original bug](primary-replicates-change-of-damaged-page.md), and in 3 of 3 runs with b65b642.

**Wrong guesses.**
- A data race: the ThreadSanitizer stage runs no regression script. Six runs of the new script with that build gave no report. With four runs on four cores, that build's servers do not become redundant within the set-up's 15 s.
- That each block of the file occurs once in the pool: a second copy can remain in a block that the file does not own, so the script ignores such blocks.
