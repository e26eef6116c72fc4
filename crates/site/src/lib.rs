//! Placement, replication and repair inside a site.
