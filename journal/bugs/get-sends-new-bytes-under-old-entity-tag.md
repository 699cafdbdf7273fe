# A whole `GET` sent new bytes under the old `ETag`

**How it showed.** During the download of a large mutable file, another host wrote to a part that was not sent yet, and then restored the time or removed the name. The response was complete, and had the new bytes.

**Cause.** A whole download compared its parts with the file at the end. That shows that the body is of one version, but not that it is of the version in the headers.

**Fix.** It now [hashes the file first](range-ends-early-on-rename.md), as a range does. Failing after every new version was the other option, and would cut a download off at each rename or link.

**Cost.** A mutable file of over 2 MiB is read twice, and its first byte waits for the first pass. If its inode changes during each of four passes, the status is 503. Immutable entries, such as all that `PUT` stores, pay nothing.

**Test.** `HttpTest.DownloadOfAnUnlinkedMutableFileCompletesUnlessItWasWritten` and `DownloadFailsAfterAWriteThatRestoresTheTime`. They wrote to the first bytes, which had been sent, and so missed this bug.
They now write to the last bytes, and fail without the fix. A write to bytes that have been sent no longer ends the download, whose body is still that of its tag.
