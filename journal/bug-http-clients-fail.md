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
A range of a mutable file fails after any change of that version, since the hashes that protect a whole download do not cover what the client already has.

A change cannot test an `ETag` atomically, because `PublishCondition` knows only whether the name exists.
Treating the tag as false would be a wrong answer, so a change that names one of this server's tags gets 400.
