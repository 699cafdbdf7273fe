# A limit for the memory of transfers

## Problem

[Large downloads had a limit](../bugs/http-clients-fail.md#memory-of-stalled-downloads). A stalled upload still kept up to 4 MiB, and a stalled download of up to 2 MiB its object.
With 2,048 connections, that is up to 8 GiB. `go-cache` held the body of a put three times, and read each output whole to verify or upload it, in up to 32 threads.

## The listener

| Option | Verdict |
|---|---|
| Wait for memory, or answer 503 | Not built. Stalled clients would exclude all others |
| Drop a stalled download's buffer, and read it again | Not built. An object of up to 2 MiB is not kept open, so its replacement would cut the download off |
| One budget, and parts of 64 KiB beyond it | The first version. 64 slow downloads of large objects would use it up, and each medium hit would then take several round trips |
| A budget for each direction, of which long downloads get at most 32 buffers | Chosen |

Each budget has 256 MiB for the whole process. An upload takes only its declared size. Beyond the budgets, a connection takes 32 KiB for input and one or two parts of 64 KiB,
so 2,048 connections add at most 320 MiB. A download has one buffer in place of two, and each budget keeps 16 free buffers for reuse.

The check of an action result still reads up to 64 MiB outside the budget. Only the 64 read slots bound that.

500 stalled downloads of 64 MiB now grow the daemon by 124 MiB on a mapped pool, and by 251 MiB with a memory server, in one run each. It was 212 and 331.

`TransfersProceedInSmallPartsWithoutABudget` takes both budgets, and stalls 32 uploads.

## go-cache

A body is now decoded into its file as it arrives, a file is verified in parts, and an upload is sent from a mapping. Only `sendmsg` or OpenSSL reads that mapping.
The decoding moved to the thread that reads the requests, so it uses OpenSSL's decoder in place of libsodium's, which runs in constant time. That decoder turns padding into zeros, which an existing test noticed.

Until the response to a put of 128 MiB, the peak resident size fell from 441 to 14 MiB, and the CPU time from 1.44 to 0.70 s, in one run each.
