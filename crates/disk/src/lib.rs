//! Live disks: journals, folds, caches and boot profiles.
