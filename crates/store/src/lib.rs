//! One node's packs and index.
