//! Any bytes from a server, such as the source of an import: a read has its length, or fails.

#![no_main]

use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SIZE: u64 = 64;

/// Agrees to structured replies and block status, for a disk of `SIZE` bytes.
fn handshake() -> Vec<u8> {
    let mut script = b"NBDMAGICIHAVEOPT\0\x01".to_vec();
    let (size, context) = (b"\0\0\0\0\0\0\0\0\0\x40\0\x01", b"\0\0\0\x01base:allocation");
    for (to, kind, data) in
        [(8, 1, &[][..]), (10, 4, context), (10, 1, &[]), (7, 3, size), (7, 1, &[])]
    {
        script.extend(0x0003_e889_0455_65a9_u64.to_be_bytes());
        script.extend([to, kind, data.len() as u32].map(u32::to_be_bytes).as_flattened());
        script.extend(data);
    }
    script
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((choice, rest)) = bytes.split_first() else { return };
    let opening = if choice & 1 == 1 { handshake() } else { b"NBDMAGICIHAVEOPT".to_vec() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        let (near, mut far) = tokio::io::duplex(1 << 20);
        far.write_all(&[&opening, rest].concat()).await.unwrap();
        far.shutdown().await.unwrap();
        tokio::spawn(async move { far.read_to_end(&mut Vec::new()).await });
        let Ok(client) = nbd::Client::over(near, "").await else { return };
        if choice & 2 == 0 {
            client.read(0, SIZE as usize).await.iter().for_each(|read| assert_eq!(read.len(), 64));
        } else if let Ok(extents) = client.block_status(0, SIZE).await {
            assert_eq!(extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>(), SIZE);
        }
    });
});
