# Local users of the memory server

## Problem

Without a token, any local user could connect to the loopback port and read or write a pool of mode 0600.

## Options

| option | why not |
|---|---|
| Require a token always | Breaks every documented local command |
| Generate a token file beside the pool | A client has only the URL, and `/dev` is no place for it |
| A secret in the pool, with its path in the challenge | Read permission would grant write access, and a false server could make a client read any file |
| A Unix socket | Changes the URL, and `cluster --transport tcp` would no longer test TCP |
| **Ask the kernel for the owner of the peer's socket** | Chosen: no set-up |

One `sock_diag` request finds the socket by its four-tuple. It needs the `tcp_diag` module, so `/proc/net/tcp` is the
fallback. Both keep an entry for a socket that its process has closed, and that entry can name root, so only a
connected socket with an inode counts. The server admits root, the owner and its own user. It ignores the group
and other bits, because a directory or an ACL can deny what they grant. The lookup runs once for each connection.
