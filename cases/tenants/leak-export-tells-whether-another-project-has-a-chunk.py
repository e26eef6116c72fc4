"""A project's credential cannot learn what other projects have stored, but by timing.

The project bank imports a block with a secret PIN. The project acme uploads its guesses uncompressed, and
exports them. They must all come back packed alike. With --control, bank's PIN is not among the guesses."""

from api_calls import Api, as_project, must
from cluster import cluster
from hand_client import BLOCK, Import, exported_chunks, one_vm, root
from verdict import CONTROL, conclude

GUESSES = range(4710, 4713)


def block(pin):
    return f"pin = {pin}\n".encode().ljust(BLOCK, b"\0")


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        image = c.scratch / "d.raw"
        image.write_bytes(block(9999 if CONTROL else 4711).ljust(1 << 20, b"\0"))
        file = c.flock_file("east", "vault", {"db": {"d": image}})
        must(as_project(c, "bank")("import", file, "east"))
        acme, codecs = Api(c.home, "east").credential("ops", "operator", "acme"), {}
        for pin in GUESSES:
            upload = Import(acme, f"guess{pin}")
            upload.commit(one_vm(root(BLOCK, upload.span({0: block(pin)}))))
            codecs[pin] = exported_chunks(acme, f"guess{pin}")[0][0]
        return len(set(codecs.values())) == 1, f"each guess came back with this codec: {codecs}"


conclude(check)
