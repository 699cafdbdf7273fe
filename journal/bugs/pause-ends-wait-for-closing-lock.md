# A pause ended the wait for a closing lock

**Who found it.** Reading the code of [the fixed waits](../mount/mount-timeouts.md).

**How it showed.** In a test of the library, a non-blocking request was refused after two polls although the holder's handle was closing.

**Cause.** The wait of 2 s was measured on the clock. A pause of the server or of the requesting host used it up, although the holder may have had
no chance to release its lock meanwhile.

**Fix.** Only the sleeps between the polls count, as in the wait for ETXTBSY.

**Test.** `LockTest.PauseOfARequestDoesNotEndItsWaitForAClosingHandle`.

**Cost.** If the holder's host is paused, the refusal comes later by the time of about 85 polls.
