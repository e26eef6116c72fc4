# A credential's token was lost with the reply

Found by a tester, a model. The link node died between creating a credential and answering. The error gave no request id, and
a repeat was refused since the name was taken.

**Cause.** The command line sent an id only when given one, because 0.6.0 refuses that key.

**Fix.** It always sends one, and so the site makes the token. If a node calls that request invalid, it sends the one that 0.6.0 knows.

**Test.** The case of this name.

**Cost.** A second request to a node of 0.6.0, where the fault remains, and for any request that is invalid anyway.
