# A catch-up over a slow link blocked writes

Found by reading the code. A primary holds the replies to writes while its join's log is 32 MiB behind. A target on a slow link keeps acknowledging, so the log never timed out.
The hosts did, and each of their retries added to the backlog. Over a link of 67 kB/s, 48 MiB of writes had not ended after 200 s.

A join now ends if it has held a reply for five to ten failover timeouts. The next one keeps the chunks that were copied. Cost: with more writes than the link carries, the member keeps one copy.

Test: `TwoFailuresTest.CatchUpOverASlowLinkFailsNoWrite`.
