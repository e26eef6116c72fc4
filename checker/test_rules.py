"""The rules, on tiny records whose verdicts are known."""

import unittest
from dataclasses import replace

from flockcheck import rules
from flockcheck.content import GARBAGE, decode, encode, pack, unpack
from flockcheck.history import (
    VERSION,
    Call,
    Console,
    Copies,
    Crossing,
    Cut,
    Deleted,
    Dropped,
    Event,
    Export,
    Fault,
    Fenced,
    Grown,
    History,
    Image,
    Io,
    Planned,
    Recovered,
    Saved,
    Session,
    Space,
    Spared,
    Start,
    Timeline,
    Untaken,
)

EAST, WEST = 1, 2


def verdict(*events: Event) -> set[str]:
    """Disks a and b have one block each, which begin as 10 and 20."""
    history = History()
    for event in (
        Start(VERSION, 0, True),
        Image("f@base", {"a": pack([10]), "b": pack([20])}),
        Timeline(0, "f@base", "f"),
        Session(EAST, 0, "east", "f", "", 0),
        Session(WEST, 0, "west", "f", "a move", 0),
        *events,
    ):
        history.add(event)
    return {violation.promise for violation in rules.violations(history)}


def io(op: str, disk: str, value: int, at: float, ok: bool = True, session: int = EAST) -> Io:
    return Io(at, at + 1, session, op, disk, 0, pack([value]), ok)


def snapshot(a: int, b: int, begin: float, end: float) -> tuple[Event, ...]:
    return Cut("f@s", 0, begin, end), Export("f@s", "east", end, {"a": pack([a]), "b": pack([b])})


class Rules(unittest.TestCase):
    def test_blocks_name_themselves(self) -> None:
        values = [0, 0, 5, 6, 9]
        self.assertEqual(unpack(pack(decode(b"".join(map(encode, values))))), values)
        self.assertEqual(decode(encode(5)[:-1] + b"?"), [GARBAGE])

    def test_a_read_sees_the_last_acknowledged_write_or_one_in_flight(self) -> None:
        write = io("fua", "a", 11, 2)
        for value, at, expected in ((10, 2.5, ""), (11, 2.5, ""), (10, 4, "P1"), (11, 0, "P1")):
            self.assertEqual("".join(verdict(write, io("read", "a", value, at))), expected)

    def test_a_disk_grows_with_zeros_and_later_snapshots_have_its_new_size(self) -> None:
        grown, cut = Grown(0, "a", 2, 3), Cut("f@s", 0, 5, 6)
        for end, expected in (([0], ""), ([10], "P1"), ([], "P1")):
            export = Export("f@s", "east", 6, {"a": pack([10, *end]), "b": pack([20])})
            self.assertEqual("".join(verdict(grown, cut, export)), expected)
        self.assertFalse(verdict(grown, *snapshot(10, 20, 1, 2)))
        self.assertEqual(verdict(Grown(0, "c", 1, 3), *snapshot(10, 20, 5, 6)), {"P1"})

    def test_a_failed_write_may_or_may_not_take_effect(self) -> None:
        for value in (10, 11):
            self.assertFalse(verdict(io("write", "a", 11, 0, ok=False), io("read", "a", value, 5)))

    def test_only_unflushed_writes_may_be_lost_and_only_with_their_whole_site(self) -> None:
        lost = (io("write", "a", 11, 0), io("read", "a", 10, 9))
        restart = Fault("restart site", "east", "", 5, 7)
        self.assertFalse(verdict(*lost, restart))
        self.assertFalse(verdict(*lost, restart, io("flush", "a", 0, 7)))
        self.assertEqual(verdict(*lost, restart, io("flush", "a", 0, 2)), {"P1"})
        self.assertEqual(verdict(*lost, Fault("kill host", "east", "h", 5, 7)), {"P1"})

    def test_a_host_that_outlives_its_storage_must_honour_a_later_flush(self) -> None:
        lost = (io("write", "a", 11, 0), io("read", "a", 10, 19))
        cut, flush = Fault("restart storage", "east", "", 5, 7), io("flush", "a", 0, 12)
        self.assertFalse(verdict(*lost, cut))
        self.assertEqual(verdict(*lost, cut, flush), {"P1"})
        self.assertFalse(verdict(*lost, cut, Fault("kill host", "east", "h", 8, 9), flush))

    def test_an_outage_may_have_struck_at_any_time_in_its_window(self) -> None:
        outage, read = Fault("outage", "east", "", 0, 7), io("read", "a", 10, 19)
        self.assertFalse(verdict(outage, io("write", "a", 11, 5), read))
        self.assertEqual(verdict(outage, io("fua", "a", 11, 5), read), {"P1"})
        self.assertEqual(verdict(outage, io("write", "a", 11, 8), read), {"P1"})

    def test_a_cut_keeps_the_order_of_writes(self) -> None:
        writes = (io("write", "a", 11, 2), io("write", "b", 21, 4))
        for a, b in ((10, 20), (11, 20), (11, 21)):
            self.assertFalse(verdict(*writes, *snapshot(a, b, 0, 9)))
        self.assertEqual(verdict(*writes, *snapshot(10, 21, 0, 9)), {"P2"})
        self.assertEqual(verdict(*writes, *snapshot(11, 20, 6, 9)), {"P1"})

    def test_a_block_that_has_not_arrived_is_no_hole(self) -> None:
        self.assertEqual(verdict(io("hole", "a", 0, 0, session=WEST)), {"P3"})

    def test_a_snapshot_stays_as_it_was_until_deleted(self) -> None:
        changed = Export("f@base", "west", 3, {"a": pack([10]), "b": pack([0])})
        self.assertEqual(verdict(changed), {"P1"})
        unlisted = (Saved("f@base", "east", 0), Call(3, 4, ["show", "east:f"], "", "", True, {}))
        self.assertEqual(verdict(*unlisted), {"P1"})
        self.assertFalse(verdict(*unlisted, Dropped("f@base", "east", 2)))

    def test_missing_chunks(self) -> None:
        verify = Call(0, 1, ["verify", "east:f@base"], "", "", False, {"missing": 1})
        self.assertEqual(verdict(verify), {"P4"})

    def test_link_bytes(self) -> None:
        self.assertFalse(verdict(Crossing("resumed", 100, 40, 45)))
        self.assertEqual(verdict(Crossing("resumed", 100, 40, 100)), {"P5"})
        self.assertEqual(verdict(Crossing("wanted thrice", 100, 100, 150)), {"P6"})

    def test_one_chunk_too_many(self) -> None:
        exact = Crossing("wanted thrice", 1 << 24, 1 << 24, 1 << 24, 1, 500, 500)
        self.assertFalse(verdict(exact))
        self.assertEqual(verdict(replace(exact, chunks=501)), {"P6"})
        self.assertEqual(verdict(replace(exact, chunks=501, again=1)), {"P6"})
        self.assertFalse(verdict(replace(exact, chunks=501, again=1, slowest_answer=1)))
        self.assertFalse(verdict(replace(exact, chunks=501, slowest_answer=1)))
        self.assertEqual(verdict(replace(exact, carried=18 << 20)), {"P6"})
        held = replace(exact, case="held at other offsets")
        recut = replace(exact, needed=1 << 25, carried=1 << 25)
        repeated = replace(exact, chunks=999, again=499, carried=1 << 25, slowest_answer=1)
        for crossing in (held, recut, repeated):
            self.assertEqual(verdict(crossing), {"P6"})
        self.assertEqual(verdict(replace(repeated, case="resumed")), {"P5"})
        resumed = replace(exact, case="resumed", slowest_answer=1, again=1)
        self.assertFalse(verdict(replace(resumed, chunks=501)))
        self.assertEqual(verdict(replace(resumed, chunks=502)), {"P5"})

    def test_one_byte_left(self) -> None:
        def status(purpose: str, stored: int) -> Call:
            return Call(2, 3, ["status", "east"], "", purpose, True, {"stored_bytes": stored})

        cycle = Call(0, 1, ["gc", "east"], "", "last gc", True, {"blocked_by": "a hold"})
        first, wrong = status("at first", 0), {"space comes back"}
        self.assertFalse(verdict(first, cycle, status("emptied", 0)))
        self.assertEqual(verdict(first, cycle, status("emptied", 1)), wrong)
        self.assertEqual(verdict(Space("deleted", "east", [3, 9], [3, 10])), wrong)

    def test_a_restored_flock_is_of_one_instant_since_its_last_cut(self) -> None:
        writes = (io("fua", "a", 11, 1), io("fua", "b", 21, 3), io("fua", "a", 12, 9))
        for a, b, is_right in ((11, 20, True), (12, 21, True), (12, 20, False), (10, 20, False)):
            export = Export("f@r", "east", 20, {"a": pack([a]), "b": pack([b])})
            events = (*writes, *snapshot(11, 20, 2.5, 2.6), Recovered("f@r", 6, 7, 20), export)
            self.assertEqual(verdict(*events), set() if is_right else {"restore"})

    def test_what_a_restore_must_spare_and_refuse(self) -> None:
        self.assertEqual(verdict(Spared("chunks", "east", 2, 1)), {"restore"})
        for purpose in ("revoked", "foreign backup", "mixed"):
            self.assertEqual(verdict(Call(0, 1, ["ls"], "", purpose, True, {})), {"restore"})

    def test_a_job_has_one_outcome(self) -> None:
        shown = Call(0, 1, ["job"], "", "job", True, {"job": "j", "state": "done"})
        for state, ended, expected in (
            *(("done", True, ""), ("failed", True, "one outcome")),
            *(("unknown", False, ""), ("unknown", True, "one outcome")),
        ):
            job = {"job": "j", "state": state, "ended": ended}
            listed = {"jobs": [job, {"job": "k", "state": "cancelled"}]}
            left = Call(2, 3, ["job"], "", "jobs left", True, listed)
            self.assertEqual("".join(verdict(shown, left)), expected)

    def test_a_fenced_session_cannot_write(self) -> None:
        refused = (Fenced(EAST, 1), io("write", "a", 11, 2, ok=False))
        self.assertFalse(verdict(*refused))
        self.assertEqual(verdict(*refused, io("read", "a", 11, 5, session=WEST)), {"P7"})
        self.assertEqual(verdict(Fenced(EAST, 1), io("write", "a", 11, 2)), {"P7"})

    def test_one_guest(self) -> None:
        before = Console(1, 0, "B#aaaaaaab;#aaaaaaac;#aaaa")
        self.assertFalse(verdict(before, Console(2, 1, "aaad;#aaaaaaae;")))
        for after in ("#aaaaaaac;", "aaad;!", "B#aaaaaaac;"):
            self.assertEqual(verdict(before, Console(2, 1, after)), {"P8"})
        lost_host = Fault("lose host", "east", "", 0.5, 0.5)
        self.assertFalse(verdict(before, lost_host, Console(2, 1, "B#aaaaaaac;")))

    def test_past_one_failure(self) -> None:
        self.assertEqual(verdict(Copies("east", 0, 1)), {"two copies"})
        status = Call(0, 1, ["status", "east"], "", "damaged", True, {"healthy": True})
        self.assertEqual(verdict(status), {"damage shows"})
        cycle = Call(1, 2, ["gc", "east"], "", "", True, {"bytes_freed": 10})
        self.assertFalse(verdict(cycle, Deleted("east", 0, 3, 10)))
        self.assertEqual(verdict(cycle, Deleted("east", 0, 3, 11)), {"space comes back"})

    def test_a_deleted_flock_stays_deleted(self) -> None:
        def look(purpose: str, *names: str) -> Call:
            reply = {"flocks": [{"name": name} for name in names]}
            return Call(0, 1, ["ls", "east"], "", purpose, True, reply)

        first = look("flocks at first", "other")
        self.assertEqual(verdict(first, look("flocks left", "other")), set())
        self.assertEqual(verdict(first, look("flocks left", "other", "f")), {"stays deleted"})

    def test_a_whole_site_command_accounts_for_every_flock(self) -> None:
        lacked = Untaken("failover", "f", is_named=True, is_content=False, is_excused=False)
        excused = replace(lacked, is_content=True, is_excused=True)
        self.assertFalse(verdict(lacked, excused))
        for wrong in replace(excused, is_named=False), replace(lacked, is_content=True):
            self.assertEqual(verdict(wrong), {"plans"})

    def test_a_plan_says_what_it_did_and_keeps_flocks_as_they_were(self) -> None:
        row = {"state": "done", "snapshot": "new"}
        moved = Planned("job", "failover", "done", "f", row, True, True, True, True, "new")
        stayed = replace(moved, state="cancelled", row={"state": "cancelled"}, has_moved=False)
        self.assertFalse(verdict(moved, stayed))
        for wrong in (
            replace(moved, has_moved=False),
            replace(stayed, state="failed", row={"state": "failed"}, had_no_fault=True),
            replace(moved, is_due=False),
            replace(moved, ran=False),
            replace(moved, runs=False),
            replace(moved, newest_copy="newer"),
            replace(stayed, state="done"),
            replace(stayed, has_moved=True),
            replace(stayed, runs=False),
        ):
            self.assertEqual(verdict(wrong), {"plans"})
