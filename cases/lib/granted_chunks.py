"""All that a project can read of its flock through the API's export, with a client that follows api.md."""

import subprocess

from api_calls import Api
from hand_client import RAW, Reply, listed


def children(page: bytes) -> list[bytes]:
    """As formats.md lays pages out. Each fingerprint ends its entry."""
    version, level, body, found = page[0], page[1], Reply(page[2:]), []
    if level == 255:
        while head := body.read(9):
            rest = body.read(34 if head[8] else 8)
            found += [rest[-32:]] if head[8] else []
        return found
    patches = []
    if version == 3:
        body.read(32)
    elif version == 2:
        patches = [body.read(60)[-32:] for _ in range(int.from_bytes(body.read(2), "little"))]
    while entry := body.read(41 if level else 37):
        found.append(entry[-32:])
    return found + patches


def all_that_is_granted(api: Api, flock: str) -> bytes:
    export = api.ok("POST", f"/v1/flocks/{flock}/export", {})
    grants = [(bytes.fromhex(it["id"]), bytes(it["mac"])) for it in export["grants"]]
    route, data = f"/v1/exports/{export['id']}/read", []
    while grants:
        name, mac = grants.pop()
        status, body = api.call("POST", route, listed([name + mac]))
        if status != 200:
            continue
        reply = Reply(body[1:])
        packed = reply.read(reply.number())
        macs, chunk = [reply.read(16) for _ in range(reply.number())], packed[1:]
        if packed[:1] != RAW:
            chunk = subprocess.run(["zstd", "-dc"], input=chunk, capture_output=True).stdout
        if name[-1] & 1:
            grants += zip(children(chunk), macs, strict=True)
        else:
            data.append(chunk)
    return b"".join(data)
