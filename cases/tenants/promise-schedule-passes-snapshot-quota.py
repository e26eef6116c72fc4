"""A schedule goes on and stays within `--snapshots`, also after a clock has stepped back. Needs cc."""

from sites_by_hand import main
from stepped_schedule import goes_on


def trial(s, control):
    went_on, saw = goes_on(s, control, days=(1, 2, 3, 4))
    (project,) = s.run("project", "ls", "east")["projects"]
    used, limit = project["usage"]["snapshots"], project["quota"]["snapshots"]
    return went_on and used <= limit, f"{saw}, with {used} snapshots of {limit}"


main(trial)
