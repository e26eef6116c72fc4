//! Any bytes on a connection between nodes.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| rpc::fuzzing::requests(bytes));
