# A kill while the start file was replaced looked like a restore

Found by reading the code.

**How it showed.** If both servers of a member in memory were killed between the removal of the start file and the record of its successor, the member waited for `promote --force`.

**Cause.** Only durable servers went through the second name `.NAME.start2`.

**Fix.** All servers do, and the other variant is deleted. Version 1.3.0 accepts both names.

**Cost.** One more file creation for each start.

**Test.** `StorageTest.InterruptedReplacementOfStartFileIsNoRestore`, which fails without the fix.
