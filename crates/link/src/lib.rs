//! Transfers between sites.
