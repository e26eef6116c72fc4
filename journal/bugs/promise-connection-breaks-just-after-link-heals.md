# A connection broke a second after the link had healed

Found by a tester, a model: in 12 runs of 42, up to 260 kB crossed twice. Release 0.7.0 did not do it.

**Cause.** QUIC is given up when a ping over TCP is answered and one over QUIC is not, a second later. If both left during a cut, TCP's could come as the link healed, while QUIC was still backing off.
UDP was then taken to be blocked, and every call on it failed.

**Fix.** Once TCP has answered, both are pinged again, and that pair decides.

**Test.** `a_call_on_quic_outlasts_a_cut_that_tcp_is_quicker_to_get_over`. The tester's script was not kept, so its runs were not repeated.

**Cost.** Blocked UDP is noticed one round trip later.

**Found beside it,** by reading. Taking a connection from the pool counted as hearing its peer, so steady new calls could keep a paused node from being given up for 30 s. Only bytes that have come count now. No test shows it.

<!-- area: moves -->
