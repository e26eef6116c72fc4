//! Every size at which the link changes how it works.

use std::time::Duration;

/// The nodes of a site need not agree on these.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A disk that lacks no more leaves than this has them all staged with its boot set.
    pub staged_leaves_max: usize,
    /// Fewer link nodes repeat little of each other's work, and a boot that stays whole codes better.
    pub dealt_nodes_min: usize,
    /// While its guests miss, a flock's bulk waits a second for each this much of it.
    pub lull_bytes_per_s: f64,
    /// As much as the link carries in this time crosses with a miss, if that covers a usual file.
    pub at_once_s: f64,
    /// Bounds a walk's memory: it holds the children of this many lowest branches.
    pub branches_max: usize,
    /// A task is sized to lack about this much. A link node hands back what is over twice that.
    pub task_bytes: u64,
    /// A link node holds a task's leaves in memory, and those of their basis.
    pub task_leaves_max: usize,
    /// The fewest changed disks for which a transfer forms convoys, and the most in one convoy.
    pub convoy_disks: (usize, usize),
    /// A task this old is given to a second link node too, if one has far fewer than the busiest.
    pub relief_after: Duration,
    /// In a smaller site a slow node's queue is a small part of a copy, and runs that stay whole code better.
    pub relief_nodes_min: usize,
    /// A run this long is cut in two if its lane cannot keep up. Each cut costs bytes.
    pub split_chunks_min: usize,
    /// For each class, the pieces that have been asked for and are not yet durable.
    pub unstored_bytes_max: usize,
    /// Up to this rate every byte is worth coding for. It is clearly more than 1 Gbit/s.
    pub fast_bytes_per_s: f64,
    /// A hand-over's one round trip is left to bring this much of changed pages. It has room for a third more.
    pub hand_over_page_bytes: u64,
}

impl Tuning {
    pub const USUAL: Tuning = Tuning {
        staged_leaves_max: 256,
        dealt_nodes_min: 4,
        lull_bytes_per_s: 250e9,
        at_once_s: 0.003,
        branches_max: 2048,
        task_bytes: 64 << 20,
        task_leaves_max: 256,
        convoy_disks: (4, 256),
        relief_after: Duration::from_secs(4),
        relief_nodes_min: 6,
        split_chunks_min: 256,
        unstored_bytes_max: 160 << 20,
        fast_bytes_per_s: 145e6,
        hand_over_page_bytes: 6 << 20,
    };

    /// Has a few nodes and small disks on a slow link take the paths of a large site's moves. It
    /// costs time and bytes, so it is only for tests. See journal/one-scheduler.md.
    pub const TIGHT: Tuning = Tuning {
        staged_leaves_max: 1,
        dealt_nodes_min: 2,
        lull_bytes_per_s: 16e6,
        at_once_s: 1.0,
        branches_max: 16,
        task_bytes: 1 << 20,
        task_leaves_max: 2,
        convoy_disks: (1, 3),
        relief_after: Duration::from_millis(200),
        relief_nodes_min: 2,
        split_chunks_min: 2,
        unstored_bytes_max: 2 << 20,
        fast_bytes_per_s: 1e6,
        hand_over_page_bytes: 1 << 20,
    };
}
