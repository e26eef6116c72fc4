# A failed stop left a socket refusing its clients

**Found by** a tester (a model) of clients and connectors.

**How it showed.** The URI of a VM whose guest was already off said "this VM is being stopped" for good.

**Cause.** Only a boot opened the socket again, and that guest is owed none.

**Fix.** The socket opens whenever the VM is no longer wanted off.

**Test.** `cases/guests/wrong-failed-stop-leaves-socket-refusing-clients.py`.

**Cost.** None.
