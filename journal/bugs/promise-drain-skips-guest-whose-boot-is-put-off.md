# A drain passed over a guest whose boot was put off

Found by a tester, a model, in [the fix that puts a boot off](hang-bios-guest-never-boots-after-short-link-cut.md). The job was `done`, and the guest then booted on the draining host.

**Cause.** A guest that was starting and had an error counted as having failed to boot. Counting it as running only made the job fail, since it has no memory to carry.

**Fix.** The job assigns such a VM to another host, and starts it there. So that this kills no guest which has just begun, the host first confirms that the boot is still put off, and does not finish it while the job's berth stands. One transaction gives up the berth and moves the assignment. The new launch is named for the job, so that any runner knows what to start.

**Not taken.** Waiting for the boot, which would hold the flock's lock for as long as the link is cut.

**Test.** The case of this name, and `promise-waiting-vms-lose-their-order`.

**Cost.** A new call, which is made only to a host that reports a put-off boot. The VM starts only once the flock's other guests have moved.
