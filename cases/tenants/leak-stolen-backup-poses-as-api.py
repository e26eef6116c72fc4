"""The command line gives no token to a machine that has only a certificate from the site's authority.

The machine is listed first in `urls`, for a client that has used the site and for one that has not. Then it is listed
alone. The control lists only the real node."""

import re
import shutil
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from impostors import double
from sites_by_hand import Sites, main

tokens: list[str] = []


class Collector(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        tokens.extend(self.headers.get_all("Authorization") or [])
        self.send_response_only(401)
        self.send_header("flockshift-protocol", self.headers["flockshift-protocol"] or "")
        self.send_header("Content-Length", "0")
        self.end_headers()


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def api(name: str) -> tuple[str, int]:
        host, port = s.nodes[name]["address"].split(":")
        return host, int(port) + 1

    def lists(folder: str, *names: str) -> bool:
        urls = ["https://{}:{}".format(*api("e1" if control else name)) for name in names]
        config = s.home / folder / "listed.toml"
        config.write_text(re.sub(r"(?m)^urls = .*$", f"urls = {urls}", s.config.read_text()))
        return s.attempt("ls", "east", "--config", config)[0]

    s.site("east", {"e1": "catalog,link,storage"})
    s.records("east", "copy.json")
    double(s, "east")
    s.start("e1")
    s.settle("east")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(s.home / "double/node/cert.pem", s.home / "double/node/key.pem")
    server = ThreadingHTTPServer(api("double"), Collector)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    (s.home / "new").mkdir()
    shutil.copy(s.home / "east-ca.pem", s.home / "new")
    works = [lists(".", "double", "e1"), lists("new", "double", "e1")]
    lists(".", "double")
    return all(works) and not tokens, f"it got {len(tokens)} tokens; the commands worked: {works}"


main(trial)
