# A replica's file with appended bytes never caught up

Seen once in independent testing of memory servers. The size is part of a member's identity, so the server took its own file for another member's. It exited, or only logged that if another
replica of its process had a role.

A file may be larger than its superblock requires, so its server alone cannot know the right size. It now truncates the file once a running replica of the same pool and member has a smaller
one.

The first fix required that replica to be serving. Independent testing of the servers then showed that after a stop of all servers, neither could serve or be promoted, and the healthy one
could exit. The condition was needless, since no byte beyond the size in the superblock is used.

Tests: `CatchUpTest`, case `Appended`, and `tests/regressions/servers/appended_bytes_defeat_documented_remedy.py`.
