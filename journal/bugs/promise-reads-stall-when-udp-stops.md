# Reads waited half a minute when UDP stopped

Found by the tester "link", a model. A firewall began to drop UDP. Bulk went on over TCP, while a guest's read took 30
s.

**Cause.** Calls took QUIC until its own idle timeout.

**Fix.** A call that has sent packets for a second and received none pings over both TCP and QUIC. If only TCP answers,
QUIC is closed, the call fails, and its retry takes TCP. A cut or a queue delays both, and closes nothing.

**Test.** `calls_leave_quic_when_udp_stops_getting_through` in `crates/rpc/tests/calls.rs`. On real packets the slowest
read took 2.4 s in one run.

**Cost.** A timer and an allocation for each call on QUIC. Not measured.

`cases/guests/promise-reads-stall-when-udp-stops.py` runs the whole path.
