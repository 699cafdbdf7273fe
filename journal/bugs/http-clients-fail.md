# Requests of common HTTP clients failed

**How it showed.** Public reports against other build caches were tried on the listener, with nginx as the control.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Every miss of Nx failed the build | Nx accepts only 200 for a store (`http_remote_cache.rs`) | 200 for paths that end in `v1/cache/HASH`. RFC 9110 requires 201 for a creation, so other paths keep it | `StoreOfNxGetsStatus200` |
| curl, wget and Nix could not resume a download | `Range` was ignored | One range is served. Several get the whole object | `HttpRangeTest` |
| Beside 2,100 idle connections, an upload and a download were cut | The victim was the connection with the oldest request, which is the longest transfer | Idle and active connections are in separate lists | `IdleConnectionsDisplaceNoTransfer` |
| `PUT dir/` created a file, and later PUTs below it got 409 | The slash was dropped | 409 | `PutOfADirectoryPathCreatesNoFile` |
| A target in absolute form got 400, and `basic` or two spaces after `Bearer` got 401 | Not implemented, and libmicrohttpd compares the scheme exactly | Both are parsed here | `AcceptsATargetInAbsoluteForm`, `AcceptsEachFormOfCredentials` |
| A create-only PUT had to send its body to learn that the name exists | The condition was tested only at the commit | With `Expect`, it is also tested at the headers | `FalsePreconditionIsReportedBeforeTheBody` |
| Signed artifacts of Turborepo never hit, and teams shared entries | `x-artifact-tag` and the query were dropped | The tag is an extended attribute of the unnamed file, so it appears with the content. A second object could be evicted or replaced apart from it. The team is a directory | `SignatureOfTurborepoIsReplacedWithItsContent`, `TeamsOfTurborepoShareNoArtifact` |
| Turborepo 2.11 then hit, but warned that it could not connect | It first asks for `v8/artifacts/status` | That path has a fixed answer | the same |
| The hit rate was 97.6% when 93.2% of the actions hit | Blobs counted too | Two counters for action results | `CountsTheHitsOfActionsApartFromThoseOfBlobs` |
| After one PUT with 429 or 502, `go-cache` read nothing more | Each unknown status counted as an outage | Only a request without a response does. Interim responses are skipped | `FailedPutAndInterimResponsesDoNotPreventAHit` |
| With `HOME=/`, `go-cache` exited and failed the build | It needed `~/.cache` | It then uses `GOCACHE` | `CommandUsesGoCacheDirectoryWithoutAWritableHome` |

**Ranges need a validator.** Without one, a download that is resumed after a replacement mixes two objects.
`Last-Modified` has a resolution of a second, and racing PUTs are closer than that. So objects have an `ETag`:
a hash of the pool's ID, the inode number, which is never reused, and for a mutable file its content version.
A range of a mutable file is [hashed in advance](range-ends-early-on-rename.md).
`Last-Modified` is sent too, but a date never gives 304 or a range. It would let a proxy guess a lifetime, so reads have `Cache-Control: no-cache`, even for blobs: a proxy's hit would record no use.

A change cannot test an `ETag` atomically, because `PublishCondition` knows only whether the name exists.
Treating the tag as false would be a wrong answer, so a change that names one of this server's tags gets 400.

**Cost.** `poolfs bench` with small objects and 2 clients on a mapped pool, 7 alternating runs at a load average near 60. The medians were
44,900 operations/s for version 1.2, 47,500 with these changes, and 45,300 with them but without the two new headers. The daemon's user time
was 21.8, 23.3 and 22.1 µs for each operation. The ranges overlap (39,000 to 52,800), so the cost of the `ETag` is below what this resolves.
Three earlier pairs had suggested a loss of 7 to 16%.

## Memory of stalled downloads

500 clients requested one object of 64 MiB and stopped reading. Each kept a prefix and a buffer of 2 MiB.

| Option | Outcome |
|---|---|
| Small buffers for every download | Not built. A mutable file on a memory server would take 16 times the round trips |
| Wait for memory | Not built. Stalled clients would block all others |
| One byte budget for all transfers | Not built. A few stalled clients would make every medium hit take several round trips |
| 32 large downloads get large buffers, and further ones 128 KiB | Chosen. Objects up to 2 MiB are unaffected |

The daemon grew by 212 MiB in place of 1,529 on a mapped pool, and by 331 in place of 1,994 with a memory server, in one run each.
`StalledDownloadsTakeLimitedMemoryAndComplete` tests it. A stalled upload still keeps up to 4 MiB of what its client has sent, and a stalled
download of up to 2 MiB keeps its object. [A later change](../cache/transfer-memory.md) bounds those.
