# A live move called a sound host down

**Found by** a tester (a model) of clients and connectors.

**How it showed.** A stopped VM was launched while `move --live --when complete` waited for the link. The move failed with "host east-host-1 is down", though every node was up.

**Cause.** The destination chose hosts by the first round's list of stopped VMs, and gave the new guest none. Its source then asked the other site for a host of its own name.

**Fix.** The destination compares the guests that are leaving with those that it expects, and says that the flock changed during its move, as the check before the pause does.

**Test.** `cases/guests/wrong-live-move-calls-sound-host-down.py`.

**Cost.** None. The move still fails, now before any memory crosses, and the guests run on.
