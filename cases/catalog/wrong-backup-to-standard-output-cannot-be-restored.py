"""A `site backup` into a pipe that succeeds can be restored, also if that pipe is the command's standard output.

That is `site backup east /dev/stdout | ssh vault ...`. The control names the same pipe as another descriptor."""

import subprocess

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage"})
    # The same link as /dev/stdout, which a build that replaces links would ruin for everyone.
    (s.home / "stdout").symlink_to("/proc/self/fd/1")
    path = "/dev/fd/3 3>&1 >/dev/null" if control else "stdout"
    line = f'set -o pipefail; "$0" site backup east {path} | cat >backup'
    if subprocess.run(["bash", "-c", line, s.program], env=s.env, cwd=s.home).returncode:
        return not control, "the backup was refused"
    s.stop("e1")
    is_restored, said = s.attempt("site", "restore", "backup", "--dir", "e1/node", "--force")
    end = (s.home / "backup").read_bytes()[-45:]
    return is_restored, f"the backup succeeded and ends with {end!r}; its restore says {said}"


main(trial)
