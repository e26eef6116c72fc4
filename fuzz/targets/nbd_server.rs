//! Any bytes from a client: the server ends, and asks the disk only for ranges that it has.

#![no_main]

use std::io::Cursor;

// Only its exports are needed here.
#[allow(dead_code)]
#[path = "../../crates/nbd/tests/protocol/memory.rs"]
mod memory;

const HANDSHAKES: [&[u8]; 4] = [
    b"",
    b"\0\0\0\x03IHAVEOPT",
    b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk",
    b"\0\0\0\x03IHAVEOPT\0\0\0\x08\0\0\0\0\
      IHAVEOPT\0\0\0\x0a\0\0\0\x1f\0\0\0\x04disk\0\0\0\x01\0\0\0\x0fbase:allocation\
      IHAVEOPT\0\0\0\x07\0\0\0\x0a\0\0\0\x04disk\0\0",
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((choice, rest)) = bytes.split_first() else { return };
    let input = [HANDSHAKES[usize::from(*choice) % HANDSHAKES.len()], rest].concat();
    let stream = tokio::io::join(Cursor::new(input), tokio::io::sink());
    let disk = memory::Memory::new([vec![5; 9000], vec![0; 11_000]].concat());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _any_verdict = runtime.block_on(nbd::serve(stream, &disk));
});
