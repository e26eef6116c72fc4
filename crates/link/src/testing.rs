//! Two paired sites in this process.
