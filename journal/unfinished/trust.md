# Roles in certificates, and `site rotate`: no code

Reading the code showed what they would need, beyond [enrolled keys](../enrolled-keys.md).

- Every node reads the authority's key to renew itself (`node/src/certificate.rs`). Renewal must become a call first.
- Storage nodes can vote (`Node::can_vote`), and a voter has every secret on disk. Only a host with no other role can be confined.
- `catalog.relay.v1` passes reads and commits on under the voter's identity, which would pass over role checks.
- A restore calls `Promise` from a node of any role, so confining it changes `site restore` on hosts.
