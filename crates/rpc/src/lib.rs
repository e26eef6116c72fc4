//! Typed calls between nodes over mutual TLS.
