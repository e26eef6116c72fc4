"""A flock that was promoted away and back since the backup runs at the restored site, whatever older news a third site has.

North heard of the first promotion, and was down for the second. In the control it is up."""

from failed_back import runs_after_promotion_back
from sites_by_hand import main

main(lambda s, control: runs_after_promotion_back(s, control, "west"))
