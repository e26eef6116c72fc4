# A drain of the only storage node must not leave an unread pack behind

This is [an earlier case](loss-drain-leaves-unread-pack-behind.md) without its spare nodes. [Why it came back](hang-drain-called-off-after-recovery-leaves-site-full.md).
