# A tool's QEMU that dialled during a start hook passed for the guest at a fence

**Fix.** The agent no longer guesses which client is the hypervisor, and asks the status hook, which the case now has. See [the design](../guest-is-off-on-proof.md).

**Test.** `cases/guests/loss-fence-takes-start-hooks-appliance-for-the-guest.py`.
