# A port that the kernel picked was free for TCP alone

Found by a developer, a model, that ran the tests many times beside about 300 open UDP sockets. With "Address already in use",
`a_site_that_is_no_longer_trusted_loses_its_open_connections` failed 1 run of 52, and `a_cut_is_silent_and_loses_nothing` 1 of 37.

**Cause.** An endpoint between sites, like a route of the link emulator, listens for TCP and UDP on one port. Given port 0, each took
the kernel's pick for TCP and assumed that it was free for UDP. A node has a port in its settings, so only tests and one example were exposed.

**Fix.** For port 0, both pick until the port is free for UDP too. Any other port that is taken fails at once, as before.

**Tests.** `a_port_that_is_left_to_the_endpoint_is_free_for_quic_too` and `a_port_that_is_left_to_the_emulator_is_free_for_datagrams_too`
each failed 5 runs of 5 without the fix. With it, they and the two above each passed 100 of 100.

**Cost.** None.

<!-- area: moves -->
