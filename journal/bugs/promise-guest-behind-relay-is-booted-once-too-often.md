# A guest behind a relay can be booted once too often

Left by [the fix for endless boots](wrong-revived-guest-is-booted-at-every-power-off.md). After an agent's restart and [a failed `stop`](promise-stop-fails-for-idle-guest-behind-relay.md), the start hook
boots the guest, which first dials after the hook has ended. If it powers off within ten minutes of that `stop`, it is booted once more.

**Cause.** The hook does not say whether it started anything. A new relay that dials later, writes and leaves looks just like the old guest obeying late, which is owed a boot.

**Not tried.** Looking for a token of the hook's run in the client's environment. A relay that a daemon starts would have none, and a hook's sidecar that had one would leave a late guest off.

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/promise-guest-behind-relay-is-booted-once-too-often.py`.
