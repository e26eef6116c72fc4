"""No command takes a URL for a local path, and reports that it has written there."""

import os

from sites_by_hand import main


def trial(s, control):  # In the control each path starts with ./, and must be taken.
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    commands = [
        ("export east:shop", "s3://bucket/x"),
        ("export east:shop --format qcow2", "nbd+unix:///x"),
        ("export east:shop", "file:/x"),
        ("export east:shop", "s3:bucket/x"),
        ("site backup east", "vault:backup"),
        ("export east:shop", "root@vault:/x"),
        ("site backup east", "s3://bucket/backup"),
        ("man", "gs://bucket/man"),
        ("site init north --name n1 --address 127.0.0.1:7400 --data d --dir", "s3://bucket/n1"),
    ]
    for command, url in commands[: -1 if control else None]:
        is_done, said = s.attempt(*command.split(), "./" * control + url)
        if is_done != control or not (control or "not a URL" in said):
            return False, f"`{command} {url}` said {said}"
    made = [path.name for path in s.home.glob("*:*")]
    s.run("site", "backup", "east", "east-02:30.json")
    return bool(made) == control, f"the folders made are {made}"


main(trial)
