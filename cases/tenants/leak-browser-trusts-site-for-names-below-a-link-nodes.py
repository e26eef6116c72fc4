"""The certificate for browsers vouches only for the link nodes' hosts, and for no name below one.

A name constraint covers a whole subtree. So with the API at the firm's own domain, it covers all of
the firm's web servers. The control forges a name beside that domain."""

import subprocess

from sites_by_hand import Sites, main
from verdict import enter_namespace


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def openssl(line: str, check: bool = True) -> bool:
        words = ["openssl", *line.split()]
        return subprocess.run(words, cwd=s.home, capture_output=True, check=check).returncode == 0

    s.site("east", {"e1": "catalog,link,storage"})
    s.join("east", "e2", "link", start=False, more=["--api-address", "firm.example:7401"])
    authority = s.records("east", "copy.json")["tables"]["authority"]["site"]
    (s.home / "authority.key").write_text(authority["key_pem"])
    limited = s.run("site", "browser-ca", "--dir", s.home / "e1/node")["ca_pem"]
    (s.home / "browser.pem").write_text(limited)
    name = "mail.other.example" if control else "mail.firm.example"
    openssl(
        "req -x509 -key e1/node/key.pem -CA east-ca.pem -CAkey authority.key -subj /CN=forged "
        f"-addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:{name} -out forged.pem"
    )
    verify = "verify -purpose sslserver -CAfile browser.pem"
    openssl(f"{verify} e2/node/cert.pem")
    is_trusted = openssl(f"{verify} -verify_hostname {name} forged.pem", check=False)
    return not is_trusted, f"it vouches for {name}: {is_trusted}"


enter_namespace()
main(trial)
