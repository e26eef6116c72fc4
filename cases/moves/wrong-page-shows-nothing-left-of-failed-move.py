"""While a flock runs on data that has not arrived, the web page shows bytes left and its arriving disks, also if its move's launch had failed."""

import re

from failed_launch import move_and_launch
from sites_by_hand import main
from verdict import SetUpFailed
from web_page import page


def trial(sites, control):
    move_and_launch(sites, "1mbit", fail_first=not control)

    html = page(sites, "west", "jobs")
    left = re.search(r'data-total="left"><b[^>]*>([^<]*)', html)
    remaining = sites.run("job", "ls", "west")["jobs"][0]["bytes_remaining"]
    if not left or not remaining:
        raise SetUpFailed("the page did not load, or the flock has arrived")
    is_empty = '<rect class="awaited"' not in page(sites, "west", "flocks/default/shop")
    return left[1] != "0 B" and not is_empty, (
        f"{remaining} bytes have yet to arrive; the page says {left[1]} left"
        + ", and shows no arriving disk" * is_empty
    )


main(trial)
