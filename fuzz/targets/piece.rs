//! Any bytes from the other site in place of a piece.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| link::fuzzing::piece(bytes));
