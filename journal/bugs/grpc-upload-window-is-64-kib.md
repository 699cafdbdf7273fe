# gRPC uploads were limited to 64 KiB for each round trip

**How it showed.** [The fix for reset uploads](grpc-server-pause-resets-uploads.md) disabled the library's probes of the bandwidth-delay product.
An upload with Bazel's messages of 16 KiB fell from 60–75 to 6 MiB/s at a round trip of 10 ms.

**Cause.** In gRPC 1.51, only the probes change the window of a connection. The lookahead option sets the window of a stream, which is why it had no effect.

| Option | Verdict |
|---|---|
| Probes, bounded by the resource quota | Measured earlier. Memory pressure shrinks the windows with data in flight, and streams are reset |
| A `WINDOW_UPDATE` that the listener writes itself | Not built. The library would take the data for a violation of its own window |
| An HTTP/2 server on nghttp2 | Not built. It gives full control, but replaces the whole transport |
| Probes, whose result is replaced by a constant | Chosen |

The library has a hook for that result, which it uses in its own tests. Its header is not installed, so `receive_window.cc` declares it. That is a dependency on an internal symbol.
The module links with `--no-undefined`, so a library without the hook fails the build, and a test reads both windows from the wire.

MiB/s for a blob of 24 MiB at 10 ms, in three runs:

| Window | Messages of 16 KiB | Messages of 1 MiB |
|---|---|---|
| 64 KiB | 5.8, 5.9, 5.9 | 52, 53, 51 |
| 1 MiB | 53, 60, 57 | 100, 91, 98 |
| 1.5 MiB (chosen) | 71, 79, 79 | 147, 128, 110 |

The library renews a window once half of it is used, so the rate is about half a window for each round trip.

**Cost.** A call that waits for the pool buffers one window. With 512 uploads and a paused server, no process exceeded 890 MiB, against 748 with 64 KiB and 1,700 with unbounded probes. None of 2,048 uploads was reset.

**Tests.** `AnnouncesTheReceiveWindowForStreamsAndTheConnection` and `UploadsSurviveAPauseOfTheServer`.
