//! The host agent: served disks, guests and cuts.
