# The tests' proxy closed a server's connection now and then

Found by CI: `FailoverTest.PrimaryThatNoHostReachesHandsOverWithoutACopy` failed once against the ThreadSanitizer build, and its output was not kept.

## Wrong guesses

A data race, or a stall that caused a failover. But 125 runs against that build passed, up to 36 at a time on four cores, and 48 of them with random pauses of up to 0.7 s.

## Cause

The proxy between the two servers refuses the test's own hosts, which would otherwise bypass their partition. It recognized them by the source address alone.
The kernel gives one source port to several connections with different destinations, so a server's connection sometimes had the port of one of the test's sockets, and was closed.
Servers repeat every other connection. The log of a handover has one attempt, and is then rightly replaced by a catch-up, so the expected message never came.

In a network namespace with 2,000 ephemeral ports, 4 of 84 runs failed in that way, with the release build. That this was the failure in CI is likely, and not proven.

## Fix

The proxy compares both ends of the connection. The servers and the test's assertions are unchanged. With 2,000 ports, 313 of 313 runs then passed.
