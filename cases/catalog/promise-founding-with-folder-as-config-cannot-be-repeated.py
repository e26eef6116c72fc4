"""A `site init` whose `--write-config` names a new folder, with a slash at its end, works or can be repeated with a file.

In the control there is no first try."""

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.describe("east", "e1", "catalog,link,storage")
    init = ["site", "init", "east", *s.options("e1"), "--write-config"]
    if not control:
        is_done, said = s.attempt(*init, "settings/")
        if is_done:
            return True, "the folder was taken"
        print(said)
    is_done, said = s.attempt(*init, s.config)
    return is_done, "the site is founded" if is_done else f"the repeat was refused: {said}"


main(trial)
