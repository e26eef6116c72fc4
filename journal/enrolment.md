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
record and chunk, so this gives a node little that it lacked. The cost is that removing a node
revokes nothing.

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
