# A malformed request head was accepted

**Who found it.** Independent testing of permissions and guards (the NUL), and of the cache interfaces (the empty name).

**How it showed.** `DELETE /cache/old\0.tmp` removed `old`, and `Content-Length: 1\00` stored 1 of 10 bytes. After a line such as `:authority: x`, the remaining header lines were stored as the object, with 201.

**Cause.** libmicrohttpd 0.9.75 parses in place, into C strings (`connection.c`). A NUL ends a string. For an empty name, `process_header_line()` replaces the colon with a NUL, and its caller then takes the line for the empty one.

**Fix.** `is_head_parsed_completely()` walks the raw head, whose size the library reports, and requires the parsed strings to cover it. That also replaces the test for folded headers, which compared two pointers. A second `Content-Range` is refused too. An exception in a request's handler now closes only its connection.

**Test.** `HttpTest.RefusesANulAtEveryPositionWithinAString` and `AmbiguousFramingEndsTheConnection`; `access/nul_byte_in_request_is_accepted.py` and `cache/empty_header_name_stores_headers_as_body.py` in `tests/regressions`. `AcceptsEachValidFormOfAHead` guards against false refusals. No known request throws, so `HttpExceptionTest` throws from an access to the pool.

**Rejected.** The strict mode of 0.9.75 checks neither case. Version 1.0 has a new parser, but Debian 12 does not package it. Moving the listener to Boost.Beast would have replaced all of its connection handling.

**Limit.** The library overwrites separators with NULs, so some heads cannot be told apart afterwards. A NUL at the very end of the target looks like an empty query, and is harmless. A line that is only a NUL or a colon passes for the empty line if a bare LF ends it or the line before, in a head that otherwise uses CRLF.
