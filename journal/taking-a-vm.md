# One way to take a VM from a host

## The problem

Only restarts left the record by which a returning host ends another hypervisor's guest. `launch`, a give-up, a failover's fence, a promotion and a restore each
called the plain `unassign`, and left two guests with one identity. The one path that did leave it gave up after three tries in 1.5 s.

## Who knows whether a guest is left

| Option | Verdict |
|---|---|
| Call `oust` in five more places | The next path forgets again |
| One function, whose caller says whether it has proof that the guest is off | `--force --timeout` does not know which guests obeyed, and a forced stop can overtake a graceful one |
| The agent alone, as its launch ends | An agent that was down has no URIs to give the hook, and `status` has nothing to show meanwhile |
| **Always leave the record, and let the host delete it** | Chosen. The host has the proof, and deletes the record beside its detach with no hook |

`status` leaves out a record whose host is up and has reported no failure, or every `stop` would show one for a moment.

A restore knows only the launches of its backup. So an agent that sees a launch end under a later epoch writes the record itself. One that was down finds the assignment in the launch's folder.

A hook may know its guest only by name. It used to be skipped if the VM had come back to the host, which left the old guest under the new launch. Now the new launch runs it first,
and fails while the old guest may be on. A status hook that says `off` also ends the record, so a broken stop hook holds nothing up once the guest is gone.

## Cost

`stop --force` and `move --force` now run the stop hook, with `FLOCKSHIFT_OUSTED=1`. A launch on a host with a stop hook reads the catalog once more, and its end makes one more commit.
