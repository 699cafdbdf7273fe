# `machine remove` refused a pool during a handover

`InterruptedMoveTest` failed once under ThreadSanitizer, at a load of 300, with "partition 0 has no primary". The servers' logs show a handover of 36 ms at that moment.

The commands `machine` and `grow` check that each partition has a primary, and took one status from each replica for that. Between the suspension of one primary and the promotion of the next, there is none.
An operator who removes a machine just after its loss can meet the same refusal during the failover.

The check now polls for up to 5 s. Repeating the command in the test would have hidden the refusal. No test fails without the fix in every run, since that needs a status within the handover.

## An added machine was ignored without a message

An independent test lost the new machine during `machine remove OLD --add NEW`, and then ran `machine remove NEW --add OTHER`. That restores the replica on OLD, so OTHER gets none, and the command exited with 0.
The pool is redundant then, and the command cannot know that OLD should still leave. It now says that OTHER has no replica, and names the command to repeat.
