"""A backup shows no secret, and restores only with the operator's key, also on a new machine."""

import shutil

from sites_by_hand import main


def trial(s, control):  # In the control nobody looks at the backup, or tries it without the key.
    s.site("east", {"e1": "catalog,link,storage"})
    images = {"a": b"ledger".ljust(1 << 20, b".")}
    s.load("east", "shop", images)
    s.run("site", "backup", "east", "first")
    if not control and b"PRIVATE KEY" in (s.home / "first").read_bytes():
        return False, "the backup shows the authority's key"
    s.stop("e1")
    shutil.rmtree(s.home / "e1/node"), shutil.rmtree(s.home / "e1/data/catalog")
    kept = s.lose_config()
    rebuild = ["site", "init", "east", *s.options("e1"), "--write-config", s.config]
    if not control:
        worked, said = s.attempt(*rebuild, "--backup", "first")
        if worked or "backup_key" not in said:
            return False, f"without the key: {said}"
    s.run(*rebuild, "--backup", "first", *kept)
    s.start("e1")
    s.settle("east")

    # The copy that was kept must open the rebuilt site's backups too.
    s.run("site", "backup", "east", "second")
    s.stop("e1")
    s.run("site", "restore", "second", "--force", "--dir", s.home / "e1/node", *kept)
    s.start("e1")
    s.settle("east")
    is_hidden = control or b"PRIVATE KEY" not in (s.home / "second").read_bytes()
    is_whole = s.export("east:shop@one") == images
    return is_hidden and is_whole, f"secrets are hidden: {is_hidden}; the disk is whole: {is_whole}"


main(trial)
