# A libvirt guest cannot get past a salvaged hole

**Open.** Known from the manual, and shown by a model under the packaged QEMU hook. The guest pauses at the read, is resumed, and pauses again, until the hole is filled. Nothing is lost.

**Cause.** The agent's own guests pause for one read error and are told of all others. libvirt's XML can only pause for every error, or for none, and the packaged hooks choose the first.

| Considered | Why not |
|---|---|
| `rerror_policy='report'` | The guest would also get errors from a fence, from a read that fails for now, and before libvirt 9.2 from its agent's restart |
| Set QEMU's own policy past libvirt, by `<qemu:override>` | Not built. It is safe only with `<reconnect>`, which needs a later libvirt than the cases have |

**Test.** The case of this name, expected to fail.
