# In an upgrade, collection fails beside a drained node with a bad sector

**Open.** Found by a tester, a model. It needs a storage node on 0.6.0 and an arriving flock.

**Cause.** Since [a fix](loss-drain-leaves-unreplayed-stretch-behind.md), a drained node with an unread stretch never finishes handing over, and collection beside 0.6.0 waits for that.

**No fix was tried.** That change stays, since its bug lost data. Deleting the pack ends the drain.

**Test.** The case of this name.

<!-- area: storage -->
