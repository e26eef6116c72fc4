# Expected to fail: see the known issues in the README.
"""As RFC 8446 requires, a node must answer a damaged or oversized record with a fatal alert, and close_notify with its own."""

import re
import socket
import ssl

from api_calls import Api
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)

RECORDS = {
    "damaged": b"\x17\3\3\0\x20" + bytes(32),
    "oversized": b"\x17\3\3\x48\1" + bytes(0x4801),
    "close_notify": b"",
}


def gets_alert(address, context, record):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing)
    with socket.create_connection(address, 20) as peer:

        def drive(step):
            while True:
                try:
                    return step()
                except ssl.SSLWantReadError:
                    peer.sendall(outgoing.read())
                    data = peer.recv(65536)
                    incoming.write(data) if data else incoming.write_eof()

        drive(tls.do_handshake)
        peer.sendall(outgoing.read() + record)
        try:
            drive(tls.read if record else tls.unwrap)
        except OSError as error:
            return "ALERT" in str(error)
        return not record


def trial(is_control):
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if is_control:  # The API's port, whose records are rustls's own.
            host, port = Api(c.home, "east").addresses[0]
        else:
            host, port = re.search(
                r'^address = "(.*):(\d+)"', (c.home / "east-1/node/node.toml").read_text(), re.M
            ).groups()
            context.load_cert_chain(
                c.home / "east-host-1/node/cert.pem", c.home / "east-host-1/node/key.pem"
            )
            context.set_alpn_protocols(["flockshift/0.6", "flockshift/1"])
        # The control covers the two fatal alerts.
        alerts = {
            name: gets_alert((host, int(port)), context, record)
            for name, record in RECORDS.items()
            if record or not is_control
        }
        return all(alerts.values()), f"answered with an alert: {alerts}"


conclude(lambda: trial(CONTROL))
