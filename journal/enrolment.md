# Founding a site, and joining one

## Problem

A node may come back with an empty data folder, and must not mistake that for a new site. Hundreds of
nodes must join from a script that may be run twice. Certificates must renew with nobody watching.

## Options

**A list of first voters in each node's settings, and Raft initialised when the log is empty.** This
is the usual recipe. Two emptied voters of three would found a second catalog under the same name,
which knows of no snapshot, and its collector would delete every chunk. Rejected unbuilt.

**Found once, offline.** `site init` writes a one-voter catalog, and `node run` never founds one.
Later catalog nodes become voters by the same code that replaces a dead one. Chosen.

For the authority's key, keeping it on the operator's machine is safer, but then no join or renewal
works unattended. It is a catalog record instead. Any node can already read and overwrite every
record and chunk, so this gives a node little that it lacked. The cost is that an intruder on any
node can issue certificates for good.

## Refusing a removed node

At first removal revoked nothing, so a retired machine could still call every node of both sites.

**Admit only enrolled keys.** This would stop even someone who kept the authority's key. But a voter must
answer before there is a catalog to ask, so it would go by a saved list. One that was away while its peers
were replaced would then refuse the very nodes that need its vote. Rejected unbuilt.

**Refuse revoked keys.** A stale list errs towards admitting, which is what the last release always did.
Chosen. It names keys, since names are used again and serial numbers change at each renewal. A revocation
is never lifted, for the same reason as above: a stale list must not shut out a member. A node that joins
again makes a new key instead.

The first plan was to revoke in the transaction that removes the node. That wedges a catalog of two
voters, or of three with one down, because the removed voter must vote on its own departure. So link nodes
revoke afterwards, once the node has no seat. That also covers nodes that were removed under 0.1.0.

The check is made on each request rather than in the TLS handshake. It reaches connections that are open
already, and the caller gets a cause: in TLS 1.3 a client learns that its certificate was refused only as
a broken connection.

## A data folder that is not mounted

An unmounted disk and a replaced one both look like an empty folder, and the second must start. A
marker file cannot tell them apart. A node therefore records, outside the data folder, the mount point
that the folder was on when it joined, and refuses to start if that has changed.

## Local clusters

Picking free ports and binding them later races with other tests, and again at every restart. Each
local cluster takes a random address in 127.0.0.0/8 and fixed ports on it. Two sites of 300 nodes came
up this way in 50 s on one busy 32-core machine.

## A renewal that undid a pairing

Renewing at every start saves parsing a certificate's dates, but runs just when a link node loads its
paired sites. Both rebuilt the TLS settings from a copy, so the renewal could put back an empty list of
trusted sites, and the node then refused its peer. It showed once, on two cores, as a move that found the
other site unreachable after a restart. The two changes now take turns.
