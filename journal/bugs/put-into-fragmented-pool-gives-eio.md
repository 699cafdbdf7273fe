# A PUT into a fragmented pool gave 503

**Who found it.** Independent testing of the core and the library.

**How it showed.** With 700 scattered free blocks, a `PUT` of 489 blocks failed with "cannot commit a transaction of 979 words".

**Cause.** A refill wrote two words for each bitmap word that it took units from, without a bound.

**Fix.** A refill transaction ends after 128 bitmap words, and the next one continues there.

**Test.** `tests/regressions/core/put_into_fragmented_pool_gives_eio.py`.
