# Two cases of drains had been given spare nodes

An audit of the tests, by a model, found that this weakened them. No bug was behind it, and both now also run with the seats that a site chooses by itself.

| Case | Form that came back |
|---|---|
| [`hang-called-off-drain-leaves-site-full`](hang-called-off-drain-leaves-site-full.md) | `hang-drain-called-off-after-recovery-leaves-site-full`. Stopping four storage nodes stops the catalog, so it runs `site recover` first |
| [`loss-drain-leaves-unread-pack-behind`](loss-drain-leaves-unread-pack-behind.md) | `loss-drain-of-only-storage-node-leaves-unread-pack-behind`, its earlier steps unchanged. They work again since a damaged inode keeps no node down |

Each passed 10 runs of 10, at loads of 200 to 400.
