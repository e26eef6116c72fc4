//! Fingerprints, chunks, map pages and names, with no I/O.
