# Two sites draw one MAC address for two flocks

**Found by** a tester (a model). Two flocks of 48 cards shared 9 or 10 addresses, and neither could move to the other's site.

**Cause.** A site avoids only the addresses that it has records of.

**Fix.** Each site takes the addresses that leave its place among its partners when divided by their number. Asking the partners would have stopped launches while the link is down.

**Cost.** Addresses can still meet once a site's part is full, if pairings change or differ between the sites, or if a flock has moved away and was deleted here. A move is then refused, as before.

**Test.** The case of this name.
