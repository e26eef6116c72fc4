"""With the room that projects.md advises, a schedule goes on after a clock has stepped back within two days."""

from sites_by_hand import main
from stepped_schedule import goes_on

main(goes_on)
