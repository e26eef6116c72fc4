# A failover's dry run was ready without flocks that had no copy

A model that played an operator found it. The audit log also had a dry run that was not ready as `ok`.

**Cause.** A standby knew only of flocks that had reached it. The log went by the HTTP status.

**Fix.** Each site lists its flocks to its partners, and one with no copy fails the failover and its dry run. The log has `not_ready`. See [accounting for every flock](../every-flock.md).

**Test.** The case of this name, `promise-standby-keeps-list-of-partners-flocks`, and the checker with `--plans`.
