# A replica's file with appended bytes never caught up

Seen once in independent testing of memory servers. The size is part of a member's identity, so the server took its own file for another member's. It exited, or only logged that if another
replica of its process had a role.

A file may be larger than its superblock requires, so its server alone cannot know the right size. It now truncates the file once a serving primary of the same pool and member has a smaller
one and no earlier term. Without such a primary, the error still names both sizes.

Test: `CatchUpTest`, case `Appended`.
