# Error kinds

**Problem.** Seven sites, and one helper with 20 callers, inferred corruption from an EIO without `is_outage`. A replaced pool and a write with an unknown outcome give the same.
So an eviction, an export or `fsck` took the loss of its pool for one damaged file, and went on. ECANCELED meant a false precondition in `fs/`, and a closed connection in `server/`.

**Decision.** `Error` has a `kind` beside its errno. About 110 sites that find invalid bytes now create `kCorruption`, and only that kind is skipped, omitted or repaired.
The default is `kOther`, so a site that lacks its kind fails the whole command instead of hiding a file.

| Option | Result |
|---|---|
| A kind beside the errno (chosen) | The mount and the library keep their errno values |
| EUCLEAN for corruption, as XFS has | Programs and the documents expect EIO |
| Mark only the few errors that are no corruption | A smaller change, but every new EIO would count as corruption again |
| Replace `is_outage` by a kind `kUnavailable` | Started, and dropped. `is_outage` is documented, and the two are independent: a write that times out is an outage and has an unknown outcome |

`export` used to repeat a damaged file six times, since a fence gave the same error. It now omits a corrupt file at once, and repeats only after another EIO.

**Evidence.** The 828 tests of `tests/damage`, `tests/cli` and `tests/library` passed unchanged. Kinds do not cross the `ioctl` interface, so `prune` still sees only errno values.

**Left as it was.** A publication that has been overwritten still ends its attempt with EALREADY, since only an error keeps an attempt from committing. That value never leaves `publish.cc`.
