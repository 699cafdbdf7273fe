# One benchmark on several machines

## Problem

Each host ran its own `poolfs bench`, and reports gave the median of the hosts' p99. On 48 hosts that was 83 to 214 ms, where the
p99 of all operations was 159 to 2,483 ms. HTTP and nginx needed another load generator, with other checks.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a machine know what another has published? | A fixed key space never grows, so nothing is evicted. A schedule by the clock reports a slow writer's object as lost. A coordinator is one more service | Each object's header has its writer's count of published objects. Whoever reads it must find those, which needs no clock and no message |
| HTTP client | libcurl, or Boost.Beast's parser on a blocking socket | The parser, which adds no shared library. Against nginx on loopback, the whole client took 27 µs of CPU for an operation on small objects, 8 µs of it in user space. libcurl was not measured |
| Timeline | Three histograms take 57 kB for each second | One timeline for each machine, with atomic counters, and only on request |

## A wrong guess

A few of nginx's hits took 45 to 55 ms, and none of its stores or misses did. Connections that open during the measurement were the
suspect, but the outliers stayed when the setup opened them. They went with `tcp_nopush` in nginx's configuration, so a comparison should leave it off.
