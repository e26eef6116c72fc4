//! Reading and writing Merkle maps over any chunk store.
