# A download of an action result kept the whole object in memory

**Who found it.** Independent testing of the cache interfaces.

**How it showed.** 16 stalled downloads of a 60 MiB object in `ac/` took 969 MiB.

**Cause.** The buffer that the check of the blobs had parsed became the response's body.

**Fix.** The check parses a copy and frees it; the body is read again from the open file. Only requests that hold one of the 64 read slots have such a copy, so a stalled client holds none.

**Test.** `tests/regressions/cache/action_cache_download_buffers_whole_object.py`.
