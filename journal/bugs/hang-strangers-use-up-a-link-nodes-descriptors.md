# Connections without a token use up a node's descriptors

A developer, a model, noted it by reasoning when slow clients were bounded. On a node limited to 1,024 descriptors, 1,100 idle
connections then left it none. The packaged limit is a million, where memory would have given out first.

**Cause.** Each connection had a time limit, and nothing limited their number. The ports for calls within a site and between
sites had the same gap as the API's.

**Fix.** Each listener has a `Lobby` of 4,096 places, or an eighth of the descriptors if that is less. A connection leaves it
with a certificate, or at the API with a working token. When it is full the oldest connection is closed.

| Option | Verdict |
|---|---|
| Refuse new connections at the bound | 4,096 idle ones would lock every client out |
| A bound for each address | Honest clients share addresses behind a proxy, and IPv6 has no end of them |
| **Close the oldest** | To crowd a client out takes 4,096 new connections within its handshake |

**Test.** The case of this name, on the API's port and the site's.

**Cost.** A lock for each new connection and each request. Handshakes on QUIC hold no descriptor, and are still bounded only by their 10 s.
