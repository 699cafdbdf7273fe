# Rotating the memory server's token

A server had one token. A replica that was restarted with a new one exited, because its peer refused it, so a rotation stopped the whole pool.

| Option | Restarts of each server | Remark |
|---|---|---|
| Two lines in one token file | | A token may already contain line breaks, as the output of `base64` does |
| Admit two tokens, and send only the first | 3 | `--token-file new --token-file old` on the first server, which is the obvious command, fails |
| Two proofs in the ClientHello | 2 | Changes the protocol |
| **Admit two tokens, and try the second after a refusal** | 2 | One more connection to each peer that has only the old token |

The second key travels inside `TokenKey`, and the retry is in `ClientSocket::authenticate()`. So the log link, the arbiter's link and the checks at startup needed no change.
The server signs its answer with the key that the client has proved, so a host with one token still verifies the server.

Wrong guess: CLI11's `expected(1, 2)` does not mean "given once or twice". It took the positional POOL after `--token-file FILE` as the second file. The rotation test puts the options first for that reason.
