"""`--keep-hourly` and `--keep-monthly` each make a schedule alone, and count against the most that one may keep."""

from failed_over import copied
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_taken(rule: str, count: int) -> bool:
        more = ["--keep-last", "1"] if count > 3072 else []
        return sites.attempt("protect", "east:shop", "west", "--every", "1h", rule, count, *more)[0]

    sites.found_pair()
    copied(sites, "shop")
    rules = ["--keep-daily"] if control else ["--keep-hourly", "--keep-monthly"]
    taken = [(rule, count) for rule in rules for count in (24, 9000) if is_taken(rule, count)]
    return taken == [(rule, 24) for rule in rules], f"these were accepted: {taken}"


main(trial)
