"""A removed machine cannot get back into its site with what it could read while it was a member."""

import shutil

from sites_by_hand import main
from verdict import need, until


def certify_anew(sites):
    """Restores the copy of the catalog apart from the site, and has that sign a new key for e2."""
    folder, config = sites.home / "e2/node", sites.config.read_text()
    voters = (folder / "catalog-nodes.json").read_bytes()
    sites.stop("e1")  # So that the two catalogs never meet.
    sites.config.unlink()
    sites.describe("east", "apart", "catalog,link")
    backup = "--backup", "kept.json", "--lost", "e1", "--write-config", sites.config
    sites.run("site", "init", "east", *backup, *sites.options("apart"))
    sites.start("apart")
    token = need(lambda: sites.token("east"), 60, "the second catalog")
    sites.run("node", "remove", "east", "e2", "--force")
    shutil.rmtree(folder)
    sites.rejoin("e2", token)
    sites.stop("apart")
    (folder / "catalog-nodes.json").write_bytes(voters)
    (folder / "restored.json").unlink(missing_ok=True)
    del sites.nodes["apart"]
    sites.config.write_text(config)
    sites.start("e1")
    sites.settle("east")


def trial(sites, control):  # In the control the machine only boots again, with its old key.
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    sites.records("east", "kept.json")  # The records that any node can read.
    sites.run("node", "remove", "east", "e2")
    need(lambda: sites.exit_status("e2") == 3, 30, "e2 to exit")
    sites.load("east", "later", {"a": bytes(4096)})
    if not control:
        certify_anew(sites)
    sites.start("e2")
    sites.nodes["e1"]["roles"] = "catalog,storage"  # The client now knows only e2's address.
    sites.list_urls("east")
    listed = until(lambda: sites.run("ls", "east", timeout=10)["flocks"], 20)
    names = [flock["name"] for flock in listed or []]
    return not names, f"the removed machine lists these flocks, made since its removal: {names}"


main(trial)
