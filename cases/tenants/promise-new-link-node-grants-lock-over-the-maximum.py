"""A site's `lock_max_s` also holds at a node that takes the link role later, and ends when it is taken out again.

In the control that node has the setting too."""

from link_role import add_link_role
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

SETTING = "lock_max_s = 3600\n"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def restart(node: str, setting: str) -> None:
        file = s.home / node / "node/node.toml"
        file.write_text(setting + file.read_text().replace(SETTING, ""))
        s.stop(node)
        s.start(node)
        s.settle("east")

    def use(node: str) -> None:
        for name, it in s.nodes.items():
            it["roles"] = "link" if name == node else ""
        s.list_urls("east")

    def is_granted(length: str) -> bool:
        is_done, said = s.attempt("project", "set", "east", "acme", "--lock", length)
        need(lambda: is_done or "at most 3600 s" in str(said), 0, f"a clear answer: {said}")
        return is_done

    s.site("east", {"e1": ALL, "e2": "storage"})
    restart("e1", SETTING)
    if control:
        restart("e2", SETTING)
    add_link_role(s, "e2")
    use("e2")
    s.settle("east")
    if is_granted("2h") or not is_granted("1h"):
        return False, "the new link node does not keep to the maximum of an hour"
    for node in "e1", "e2":
        restart(node, "")
    is_over = bool(until(lambda: is_granted("2h"), 60))
    return is_over, f"the maximum held, and ended with its setting: {is_over}"


main(trial)
