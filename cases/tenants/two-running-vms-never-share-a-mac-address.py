"""Neither a clone nor a move puts a second running VM with one MAC address on a network. Flocks from a
template run side by side there.

Needs root."""

from api_calls import as_project, must
from bridged_guests import bridged, guest_file, ports
from verdict import conclude, enter_namespace

CAUSE = "has the MAC address 52:54:00:0a:00:01 on network public"


def check():
    with bridged("--nodes", 3, "--hosts", 1, "--rtt", "1ms") as c:
        acme = as_project(c, "acme")
        must(acme("import", guest_file(c), "east", "--snapshot", "s"))
        must(acme("copy", "east:shop@s", "west"))
        c.run("template", "publish", "east:shop@s", "shop", "--project", "acme")
        must(acme("launch", "east:shop"))
        must(acme("launch", "west:shop@s", "--as", "twin", "--network"))
        clone = acme("launch", "east:shop@s", "--as", "twin", "--network")[1]
        move = acme("move", "east:shop", "west", "--force")[1]
        for name in "one", "two":
            must(acme("launch", f"east:{name}", "--template", "shop"))
        states = {it["name"]: it["state"] for it in must(acme("ls", "east"))["flocks"]}
        cards = [len(ports(f"br-{site}")) for site in ("east", "west")]
        must(acme("stop", "west:twin", "--force"))
        must(acme("move", "east:shop", "west", "--force"))
        must(acme("launch", "east:shop@s", "--as", "twin", "--network"))
        return (
            all(CAUSE in reply.get("error", "") for reply in (clone, move))
            and states == dict.fromkeys(["shop", "one", "two"], "running")
            and cards == [3, 1],
            f"clone: {clone}; move: {move}; east had {states}, and the bridges {cards} cards",
        )


enter_namespace()
conclude(check)
