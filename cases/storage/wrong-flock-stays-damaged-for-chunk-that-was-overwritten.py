"""A flock whose guest has overwritten all of a lost chunk is not damaged, and can be sent.

Every copy of one chunk is lost. The guest writes over it, and the one snapshot that showed it is deleted. Every byte
of the flock can then be read and exported. In the control the guest overwrites the chunk's whole span."""

import os

from lose_chunks import lose_by_hand
from salvaged import BLOCK, MIB, write
from sites_by_hand import Sites, main
from verdict import need, until

SIZE = 64 * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = bytearray(os.urandom(SIZE))
    s.found_pair()
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    lose_by_hand(s, bytes(truth[100:200]))
    need(lambda: not s.attempt("verify", "east:shop@one")[0], 0, "the loss")

    write(s, "east:shop", truth, 0, 4 * MIB if control else 32 * BLOCK)
    for at in range(4 * MIB, SIZE, 4 * MIB):
        write(s, "east:shop", truth, at, BLOCK)
    s.run("snapshot", "east:shop@two")
    s.run("rm", "east:shop@one", "--yes")
    need(lambda: s.export("east:shop@two")["a"] == truth, 0, "every byte to be exported")

    until(lambda: not s.status("east")["damaged"], 45, 1)
    damaged = s.status("east")["damaged"]
    is_sent, said = s.attempt("copy", "east:shop", "west")
    return is_sent and not damaged, f"damaged: {damaged}; copy: {is_sent or said}"


main(trial)
