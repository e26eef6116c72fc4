# A restart of libvirt during a stop left the guest off

**Found by** a tester (a model) of clients and connectors.

**How it showed.** The `stop` failed, the guest obeyed it, and nothing booted it again.

**Cause.** The agent took the status hook's silence for "off", and ran the start hook. That failed too, which was final, so nobody watched for the late power-off.

**Fix.** After a failed stop the agent asks until the status hook answers, and goes on from there. The packaged stop hook outlasts the restart.

**Test.** `cases/guests/promise-libvirt-restart-in-stop-leaves-guest-off.py`.

**Cost.** VMs that come after such a guest wait for that answer too.
