//! Mark and sweep by generation.
