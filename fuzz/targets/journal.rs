//! Any bytes in a journal segment.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| disk::journal::fuzzing::segment(bytes));
