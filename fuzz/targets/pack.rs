//! A pack of sound records and any bytes between them: the store opens, and serves only what a
//! record holds. The layout is spelled out here, since random bytes never pass a checksum.

#![no_main]

use format::Fingerprint;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Kind, chunk, stamp, seal, body, and the bytes that follow the record.
type Step<'a> = (u8, u8, u64, u64, &'a [u8], &'a [u8]);

fn id(number: u8) -> Fingerprint {
    Fingerprint::from_bytes([number % 4 * 85; 32])
}

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<Step<'_>>)| {
    let (torn_bytes, steps) = input;
    let mut pack = Vec::new();
    for &(kind, chunk, stamp, seal, body, junk) in &steps {
        let mut header = b"FSP1".to_vec();
        header.extend((body.len() as u32 | u32::from(kind % 5) << 24).to_le_bytes());
        header.extend(id(chunk).as_bytes());
        header.extend([stamp, seal, xxh3_64(body)].map(u64::to_le_bytes).as_flattened());
        header.extend(xxh3_64_with_seed(&header, pack.len() as u64).to_le_bytes());
        pack.extend([&header, body, junk].concat());
    }
    pack.truncate(pack.len().saturating_sub(usize::from(torn_bytes % 200)));
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("packs")).unwrap();
    // An empty ballast file spares the time of making a real one.
    std::fs::write(dir.path().join("ballast"), "").unwrap();
    let name = format!("packs/{:010}-{:016x}.pack", 1 + torn_bytes % 2, 0);
    std::fs::write(dir.path().join(name), pack).unwrap();

    let options = store::Options { upkeep_thread: false, ..Default::default() };
    let store = store::Store::open(dir.path(), options).unwrap();
    let ids = [0, 1, 2, 3].map(id);
    let found = store.get(&ids).unwrap();
    for (wanted, found) in ids.iter().zip(&found) {
        let holds = |body: &[u8]| steps.iter().any(|step| id(step.1) == *wanted && step.4 == body);
        assert!(found.as_ref().is_none_or(|packed| holds(packed.bytes())));
    }
    store.scrub().unwrap();
    assert_eq!(store.get(&ids).unwrap(), found);
});
