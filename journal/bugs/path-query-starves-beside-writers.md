# A query of many paths never ended

**Who found it.** Independent testing of the core and the library.

**How it showed.** `resolve_paths()` of 64 files, each of which another host wrote about once per millisecond, had not ended after 30 s and 65,000 retries.

**Cause.** A priority request names at most three words, and each attempt lost to a fourth.

**Fix.** After 16 attempts that failed although they had priority, the request covers every word.

**Cost.** While such a request is published, all changes wait for it: for one attempt, or for at most 0.27 s if its host pauses or dies.

**Test.** `tests/regressions/core/path_query_starves_beside_writers.py`.
