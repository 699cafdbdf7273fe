# A late racing upload stored another copy

**Who found it.** `cache/racing_uploads_evict_half_of_full_pool` failed in 1 of 6 runs on a loaded machine, and in 4 of 18 with random stalls of single threads.

**How it showed.** With eight hosts and one wrong body, as few as 973 of 1,695 older entries remained. The script requires three quarters.

**Cause.** The clients send in lockstep, but the socket buffers let a host lag by several parts. It then reached the wrong body's bytes after the first correct upload had
published its file and released the announcement. Only an upload without a file looked for a published object, so it stored a copy, and replaced the object.
Each upload that still used the first copy then found that the name had changed, and stored another. A trace showed six copies, and 86 MiB outside the tree.

**Wrong guesses.** That the reservations of 25 workers, or the reservations of evicting hosts, lowered the pressure limit. The trace showed about 3 MiB of those.

**Fix.** An upload that leaves a file also compares the published object with its bytes. It does so after its attempt to announce, so that a finishing upload is seen either way.
In 20 runs with the same stalls, at least 1,371 entries remained.

**Cost.** One lookup when an upload leaves a file, and a second read of the prefix if the object matches.

**Test.** `CacheStoreTest.UploadThatLeavesAFileLateSharesThePublishedObject`.
