# The remedy for a power loss left the pool unmountable

Found by independent testing of memory servers and partitions. After "accept one file of each member, start the servers, and promote", every mount failed
with "member 0 is an older copy".

`promote` selected the unaccepted file wherever that was intact. Its high-water marks named runs that the acceptance had erased in the other members.

Selecting the accepted file would have overwritten an intact copy with a torn one. So the intact file still wins if it is
[not older](readding-second-copy-promotes-stale-files.md), and a sole primary clears its own high-water marks when it finds that its peer was accepted.
The cost is the one that the operator asked for: that member once accepts the others in any state.

Tests: `tests/regressions/servers/power_loss_remedy_does_not_restore_service.py`, and `TwoFailuresTest.PromotionPrefersALaterFileToAnAcceptedOne`.

A later guess was that the cleared marks let `serve --machines` create a lost member empty. They keep their positions, and in two runs the server refused with "both copies of member 1 are lost".
