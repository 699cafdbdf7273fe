# A refill made an operation start its wait for priority again

**Who found it.** CI, as an intermittent failure of `StarvationTest.ChangesBesideAnAppender`.

**How it showed.** A slow host's rename beside an appender took 37 retries, with a limit of 36.

**Cause.** The attempt that finally got priority found its reservation empty. The refill is a transaction of its own, which reset the count of conflicts, so 16 more followed.

**Fix.** The count and the time of the first conflict last across a refill. Of 60 renames, 11 took 22 to 33 retries before. Of 120, none took over 18 afterwards.

**Test.** That test, which fails only rarely without the fix.

**Wrong guesses.** I suspected that the request named the wrong words, and that each renewal let the waiter commit. A trace showed neither. The first fix resumed only a request that had been published, and one rename still took 31.
