# Expected to fail: see the known issues in the README.
"""The error for a mistake in the client configuration must not quote the token, since scripts log it."""

import subprocess

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, conclude


def trial(is_control):
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1) as c:
        token, config = Api(c.home, "west").token, c.home / "edited.toml"
        text = (c.home / "config.toml").read_text()
        # A new token pasted in without its quotes, or below the old one. The control's mistake is on another line.
        edits = (
            [text.replace("ca = ", "cert = ")]
            if is_control
            else [text.replace(f'"{token}"', token), f'{text}token = "{token}"\n']
        )
        quoted = 0
        for edited in edits:
            config.write_text(edited)
            done = subprocess.run(
                [c.program, "status", "east", "--config", config], capture_output=True, text=True
            )
            quoted += token in done.stdout + done.stderr
        return (
            quoted == 0,
            f"{quoted} of {len(edits)} errors of `status east` quote west's whole admin token",
        )


conclude(lambda: trial(CONTROL))
