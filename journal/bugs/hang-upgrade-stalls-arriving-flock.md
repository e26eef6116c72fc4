# Guests of an arriving flock stall while only one site has left 0.5.0

Found by a tester, a model. **It is open.** With the destination's link node upgraded and the source on 0.5.0, a read of a block that has not arrived
waits until the source is upgraded too. Nothing is lost.

**Cause.** Release 0.6.0 changed the request for data, from `link.wan.ask.v1` to `v2`, and kept no way to speak the old one.

**Why it stays.** Release 0.5.0 cannot be changed, so this release would have to carry that one's whole protocol for data again. The steps for upgrading from 0.5.0 say to let arriving
flocks finish first. Upgrades from 0.6.0 use the same request on both sides.

**What changed.** The job said that the link was down, and to check the network. It [now says](wrong-job-blames-the-link-for-a-release-that-refuses.md) that the other site refuses its requests, and to upgrade both sites' link nodes.

**Test.** The case of this name, which is expected to fail.

<!-- area: moves -->
