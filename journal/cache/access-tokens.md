# Access tokens

## The problem

A daemon had one token for all trees. Changing it needed `mount --replace`, and the old token failed at once, so all clients had to switch together. Nothing recorded
who had stored an entry: every remote client was `nobody`. The goal was tokens that all listeners agree on, that are limited to trees and to reading or writing, and that are
refused everywhere a second after their revocation, with no further pool request on the path of a GET or PUT.

## Where the table lives

| Option | Result |
|---|---|
| A new record type | Needs a feature bit, and code in fsck, export and import. Rejected without a prototype |
| `trusted.` attributes of the root directory | Only root can change them, and one request reads them. But an inode has 4,064 bytes of attributes, which is about 40 tokens, and there is no conditional update |
| One file for each token | A poll needs a listing, or a directory's times, which load every shard |
| One file, replaced at each change | `PublishCondition` cannot say "if it is still this inode", so two commands could lose a revocation |
| **One file that only grows** | `File::append()` with a required size is a compare-and-swap. A poll is one lookup, which returns the content version |

The file keeps revoked names, which `origin` needs anyway. A token takes about 130 bytes, so there is no compaction. A test counts the round trips of a poll: 1 without a table,
and 1 with 200 tokens. At three polls a second, 1,000 hosts send 3,000 small requests a second. That figure is computed, not measured.

A user who may write to the root directory could rename the file away, wait for the operator to create a new table, and move the old one back with its revoked tokens. Pinning a
directory for it would also have fixed the owner and mode of the root. So `check_may_remove()` refuses a file of root with mode 1600 in the root directory. A user can create the
name first, but not with that owner, so such a file is ignored, and `token create` reports it.

Wrong guess: the first version created the file with `publish_file()`. If the root of the pool is a cache tree, that makes the file immutable, and the second token failed with EPERM.
A test that declared `/` independent found it. The file is now created empty, and is excluded from the definition of a cache entry.

## Revocation within a second

A copy is valid for one second from the *start* of the lookup that confirmed it, by a clock that counts suspension. A paused host therefore wakes up with an invalid copy.

Refusing requests while the copy is invalid would fail builds in every failover, and on every overloaded host. So such a request waits for the next poll, as it would wait for the pool
anyway, and gets that poll's error. A waiting request starts that poll early. In the first version it did not, so in an outage each request took up to a third of a second to fail. A poll that takes longer than a second still serves the requests that arrived up to a second after its start. A table that does not parse admits no token, since skipping a line could skip a revocation.

Polling only while requests arrive would save idle hosts' requests, but put a round trip before the first request after each pause.

The commands sleep for the second. Otherwise `T=$(poolfs token create ...); curl ...` fails for up to a third of a second, and a script cannot know when a revocation is complete.

## Checks

libFuzzer ran 1.8 million inputs in 90 s, with ASan and UBSan, through the parsers of the table, of a tree's path and of the `Authorization` header, and found nothing (`tests/access/fuzz/run`).
With the memory server stopped by SIGSTOP and `--reconnect-timeout 1s`, a GET with a token got 503, and 404 below `/.miss-on-outage`.

## Listeners without a token

| Rule after the first token | Why not |
|---|---|
| Loopback stays open | A client with a read token could write by omitting it, and so could every client of a local proxy |
| Only the trees that a token names are closed | A new tree is open until somebody notices, and the rule depends on revoked tokens |
| Closed while some token is valid | Revoking the last token, or its expiry, opens the listener |
| **Closed once the table exists** | It can surprise a farm with open loopback listeners. `token create` says so, and `--allow-anonymous` keeps one open |

Nx and Turborepo always send a token, so an open listener ignores a credential without the prefix `pfs_`. One with the prefix is always checked.

A token names paths and not inodes. The check then needs no lookup, and a directory that `prune` has removed and a PUT creates again stays covered.

## Which token stored an entry

| Option | Cost |
|---|---|
| An extended attribute | Another record for each entry, and a GET opens every file that has attributes, to look for a signature |
| A longer inode record | A new record kind, and a pool that the previous release refuses |
| **The token's ID in place of the origin's user** | The origin no longer has the user, which for a remote client was the same for all tokens. The file's owner still shows it |

The ID is 28 bits of the name's hash, in a range of user IDs above 2^31 that systems leave unused. `token create` refuses a name whose ID is taken. The table scan, export and import needed no change.
A test shows the same number of round trips for a PUT with and without a token.

## Timing in version 1.3

Each daemon with a listener checks the token table three times a second, with one request to the pool. It accepts a token only if such a check has started within the last second.
So every listener refuses a revoked token after at most a second, and `token create` and `token revoke` return only after that second. A download that has started is not interrupted.
`token revoke` also works on a full pool. If all of `--max-hosts` are in use, it asks the daemons with a listener to store the revocation, which takes several seconds and needs one that is not `--read-only`.

If the pool does not answer, a request with a token of the pool waits, and fails as unavailable (HTTP 503) after `--reconnect-timeout`. Otherwise a token adds no pool request.

Lines are written every 100 ms, and no request waits for them. If the file lags by 16 MiB, further lines are dropped, with a warning.
So are the lines for a pipe without a reader. A daemon that stops waits at most 2 s for the reader of a pipe.
A file that was renamed or removed is created again, so `logrotate` needs no signal. SIGHUP would stop the daemon.
