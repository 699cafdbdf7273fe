# A paused waiter delayed a free lock for seconds

**Who found it.** Independent testing of the mount.

**How it showed.** Over TCP, while other ranges of the file were locked and unlocked, a free lock was not granted within 5 s. The bound is 250 ms.

**Cause.** A waiter counted its delay in nominal poll intervals. Each change of the file's locks reset the interval to 100 µs, but a poll and the attempt after it took far longer.

**Fix.** The delay counts the monotonic time, but at most 50 ms for one step, so that the waiter's own pause is no evidence against another. The script's lock now comes after 0.27 to 0.29 s.

**Test.** `tests/regressions/mount/paused_waiter_delays_beside_other_locks.py`.
