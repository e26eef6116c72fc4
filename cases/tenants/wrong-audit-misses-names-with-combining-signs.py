"""The audit log names the flock that was deleted, and a search finds it, whatever script its name is in."""

from sites_by_hand import main


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    # Two Thai words, "rice" and "news", that differ in a tone mark.
    names = ["сервер", "склад"] if control else ["ข้าว", "ข่าว"]
    for name in names:
        sites.load("east", name, {"vm": b"x" * 4096})
        sites.run("rm", f"east:{name}", "--yes")
    found = [len(sites.run("audit", "east", name, "remove")["entries"]) for name in names]
    paths = [entry["path"] for entry in sites.run("audit", "east", "remove")["entries"]]
    return found == [1, 1], f"searches for the two deletions find {found}; the log has {paths}"


main(trial)
