# Work that is not yet whole

Nothing here is in the product. Each patch names the commit that it applies to, and the page of the same name says what was designed, compiled and tested.
Without such a page, assume that the patch has never been compiled. Delete both once the work has landed.

The patches build on 9857d625, and predate locks and plans.
