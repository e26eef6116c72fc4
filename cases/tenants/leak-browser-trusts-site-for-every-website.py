"""The certificate that the manual gives to browsers vouches for the site's link nodes, and for no other name or address."""

import subprocess

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # The control forges nothing.
    def openssl(line: str, check: bool = True) -> bool:
        words = ["openssl", *line.split()]
        return subprocess.run(words, cwd=s.home, capture_output=True, check=check).returncode == 0

    def is_trusted(file: str) -> bool:
        return openssl(f"verify -purpose sslserver -CAfile browser.pem {file}", check=False)

    def can_forge(name: str) -> bool:
        openssl(
            "req -x509 -key e1/node/key.pem -CA east-ca.pem -CAkey authority.key -subj /CN=forged "
            f"-addext basicConstraints=CA:FALSE -addext subjectAltName={name} -out forged.pem"
        )
        openssl("verify -CAfile east-ca.pem forged.pem")
        return is_trusted("forged.pem")

    s.site("east", {"e1": "catalog,link,storage"})
    s.join("east", "e2", "link", start=False, more=["--api-address", "e2.example.org:7401"])
    authority = s.records("east", "copy.json")["tables"]["authority"]["site"]
    (s.home / "authority.key").write_text(authority["key_pem"])
    has_own, said = s.attempt("site", "browser-ca", "--dir", s.home / "e1/node")
    (s.home / "browser.pem").write_text(said["ca_pem"] if has_own else authority["cert_pem"])
    names = [] if control else ["DNS:bank.example.org", "IP:192.0.2.1", "IP:2001:db8::1"]
    forged = list(filter(can_forge, names))
    nodes = [is_trusted(f"{name}/node/cert.pem") for name in ("e1", "e2")]
    return all(nodes) and not forged, f"it vouches for the nodes: {nodes}, and for {forged}"


main(trial)
