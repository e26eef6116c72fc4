"""A flock that was promoted at a far site, moved on, and promoted back, runs at its restored home.

North heard of the first promotion, and was down for the second. In the control it is up."""

from failed_back import runs_after_promotion_back
from sites_by_hand import main

main(lambda s, control: runs_after_promotion_back(s, control, "south", "west"))
