//! Any handshake, and any TLS records from a peer that has the keys, with damage on the way.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| rpc::fuzzing::records(bytes));
