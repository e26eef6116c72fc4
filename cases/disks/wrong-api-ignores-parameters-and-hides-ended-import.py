"""A route that takes no parameter refuses one, and an upload to an import that has just ended is `not_found`."""

from api_calls import Api
from cluster import cluster
from hand_client import BLOCK, Import, one_vm, root
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:  # The control sends neither.
    with cluster("--nodes", 1, "--hosts", 0) as c:
        api, query = Api(c.home, "east"), "project=acme" if CONTROL else "name=acme"
        paths = "projects", "networks", "limits", "night"
        statuses = [api.call("GET", f"/v1/{path}?{query}")[0] for path in paths]
        if CONTROL:
            return set(statuses) == {200}, f"the lists gave {statuses}"
        upload, late = Import(api, "shop"), "taken"
        upload.commit(one_vm(root(BLOCK, upload.span({0: b"a" * BLOCK}))))
        try:
            upload.span({0: b"b" * BLOCK})
        except Exception as refusal:
            late = str(refusal)
        is_right = set(statuses) == {400} and "not_found" in late
        return is_right, f"the lists gave {statuses}, and the late upload: {late}"


conclude(check)
