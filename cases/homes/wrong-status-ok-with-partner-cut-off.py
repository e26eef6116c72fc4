"""Both sites name a partner that is cut off, though no job is open. Needs root."""

from partitioned_sites import main
from site_reports import becomes_ok, comes_to_name, seen

PARTNERS = {"east": "west", "west": "east"}


def trial(s, control):  # In the control the link stays up.
    s.found_pair()
    if not control:
        s.cut_link()
        for site, other in PARTNERS.items():
            series = f'partner_cut_off{{partner="{other}"}}'
            is_named = comes_to_name(s, site, f"^site {other} does not answer", series)
            if not (is_named and s.status(site)["healthy"]):
                return False, seen(s, site)
        s.heal()
    return all(becomes_ok(s, site) for site in PARTNERS), seen(s, "east")


main(trial)
