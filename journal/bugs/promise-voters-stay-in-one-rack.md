# Voters stayed in the racks that joined first

Found by the operator tester, a model. Nine nodes joined rack by rack, and three of the five seats stayed in one rack.
Losing it stopped the catalog.

**Cause.** Racks counted only when a seat was free.

**Fix.** A spare takes the seat of a live voter whose rack has at least two more, one seat at a time and only once it
has caught up. Of equals the leader goes last.

**Test.** `seats_change_hands_until_they_are_spread_over_the_racks`.

**Cost.** One copy of the catalog for each seat that moves.

<!-- area: catalog -->
