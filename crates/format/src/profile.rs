//! Boot profiles: the order in which boots first touch a disk.
