# A paused host lost a pool whose machines were all replaced

It is what [the fix for two replacements](paused-host-misses-two-replacements.md) left, and a script confirmed it. All three machines of a ring were replaced under
new names while a mount's daemon was stopped. Its calls then gave EIO.

A host learned new addresses only by polling a server that it knew, and none of those was left. The first verdict, that a fix needs a directory outside the pool, was wrong:
the kernel of a stopped process still receives. A replica now sends each new peer address on every connection that has requested a status. The host reads these when it resumes, also
if the server has died since.

Cost: one new frame. Test: `tests/regressions/servers/paused_host_misses_all_replacements.py`.

## Still open

A host that gets no packet from the old machines during all replacements, or whose pause also outlasts all their successors, has no live address. No change of the messages on its
connections can help. The new servers would have to connect to the host, which has no listening port, or publish their names elsewhere. Neither was built. Nothing is lost.

Test, expected to fail: `tests/regressions/servers/cut_off_host_misses_all_replacements.py`.
