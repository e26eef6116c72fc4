//! Flocks, snapshots and jobs.
