# A flipped bit in an unused process slot made a replica look like a copy

**How it showed.** One bit at offset 600 of a running primary was flipped. `fsck --repair` found nothing. After a clean stop, the only current file was refused as "a copy of a pool that was in use", and `promote --force` refused too.

**Cause.** The process slots are local to the file, so no page sum covers them. A slot with a thread ID and no lock is the evidence of a copy.

**Options.** Clearing the slots at a clean stop leaves the damage after SIGKILL. The mirrored region of the header cannot include them, since the kernel writes a slot, and restoring the server's own slot would hide a copy.

**Fix.** A replica's server holds the dirty flag exclusively, so every other slot must be 0. It clears them whenever it renews the flag, after the checks for an overwritten file, and only while its own slot is intact.
That adds 127 loads from 8 cache lines for each tick of the kernel's clock.

**A stopped file.** The first guess was that its damaged slot cannot be told from a copy. It can while the dirty flag is clear: a process sets the flag before any other store, and gives up its slot before it clears the flag.
A copy with a clear flag and an occupied slot therefore equals one from just before that slot was taken, which the trailer judges. Such a slot is ignored, and the next holder clears it under the slot's lock.

**What remains.** If the file's process was killed, the flag is set, and the damaged file equals a copy that was written back while another process had that slot. It needs `fsck --accept`.

**Test.** `DamagedPageTest.DamagedProcessSlotDoesNotPreventTheNextStart` and `StorageTest.DamagedProcessSlotOfStoppedFileIsNoCopy`.
