# Repeated reads of one path

## Problem

In the profile of a remote host, `decode_batch_result` copied file data even for entries that the content cache had. A `GET` always looked its last name up again,
and that batch also fetches up to 240 KiB of the file, unless the pool is striped. So on one server and on partitions, the content cache saved no bytes for small objects.

The lookup was deliberate: validating a cached name takes a round trip too, and a second one if another host has replaced the file.

## Options

| Option | Verdict |
|---|---|
| Let the server skip the blocks if the inode's slot is unchanged | It has no cost at all, but a dependent read has no such condition. It changes the protocol, and still takes the lookup's operations |
| Validate whenever the name and the content are cached | Not built. In the benchmark's mix, 48 hosts replace a shared name about six times between two reads of one host. So 85% of those hits would take a second round trip |
| Decide by the file's age | Not built. The requests would depend on timing |
| Validate once four consecutive reads of the path have found the same inode | Chosen |

If an entry changes between two reads with probability p, then p(1 − p)³ of its reads take a further round trip. That is at most 11%, and 0.3% for the 85% above.
These figures are computed, not measured. The choice never affects the result, since the transaction validates each cached word as before.

## Gain

A repeated read is 7 pool operations in place of 26, and has no file data. Cells are user + kernel µs for each request, from the runs that
[the cache of words](../servers/word-cache.md#gain) describes. Each host reads the same project again and again, so a farm of short-lived hosts gains less.

| | Before | After |
|---|---|---|
| [Builds](../speed/build-load.md), one server: hosts | 61.7 + 32.9, 64.2 + 36.2, 62.3 + 37.0 | 54.5 + 37.3, 61.8 + 40.3, 58.5 + 39.3 |
| The server | 13.3 + 14.9, 14.2 + 15.8, 14.7 + 14.5 | 11.3 + 13.6, 11.7 + 16.0, 9.0 + 17.4 |
| Requests/s | 22,000, 22,900, 23,900 | 27,100, 26,200, 26,300 |
| Builds, 8 partitions: hosts | 82.1 + 50.0, 89.9 + 50.1, 86.3 + 51.6 | 79.2 + 49.0, 79.9 + 48.8, 77.9 + 51.6 |
| The servers | 25.6 + 29.3, 26.4 + 29.3, 24.5 + 31.2 | 22.4 + 27.8, 21.1 + 27.9, 21.6 + 28.3 |
| The mix, one server: hosts | 54.1 + 27.4, 56.7 + 25.6, 53.7 + 24.1 | 51.5 + 25.3, 53.2 + 25.5, 51.0 + 24.2 |

The servers save 8 to 12% in builds. The hosts save 3 to 8%, except in builds on one server, where their kernel time rose as much as their user time fell.
Loopback hides the value of the bytes, which was not measured on a network.

## Not done

The check of an action result's blobs has 22% of a host's time in builds on 8 partitions, and still looks each name up. It could validate known names in the same way.
But each name whose records have left the metadata cache would then take a round trip of its own, where 128 names now share one.
