# A pipelined empty PUT with `Expect: 100-continue` got no response

**Who found it.** Independent testing.

**How it showed.** Three such PUTs were sent at once. The connection closed without a final response.

**Cause.** After "100 Continue", libmicrohttpd 0.9.75 calls `process_request_body()` whenever its buffer has input, even for an empty body. The handler took that call with 0 bytes for the last one.
It executed the request, and `MHD_queue_response()` refused a response in that state.

**Fix.** The last call is the one with a null pointer for the data. It costs nothing.

**Test.** `regressions/connectors/pipelined_empty_put_gets_no_response`.
