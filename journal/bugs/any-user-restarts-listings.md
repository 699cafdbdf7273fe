# Any user could restart all hosts' listings

**Who found it.** A review of the journal.

**How it showed.** By reading: `prune`'s reclaim request releases the removed name records that running listings need.

**Cause.** The request needed only write access to some directory.

**Fix.** For a user other than root or the daemon's, it releases them only while records or listing pages are more than half used. Above that, `prune --min-free` needs it, and a listing that has restarted four times gets priority.

**Test.** `ControlTest.OnlyRootReleasesRemovedRecordsOfAnEmptyPool`.

**Cost.** Such a user's `--min-free` above 50% can evict more, by the records in the removal logs.
