//! How much of a real boot a borrowed profile covers. Include it as a test module of
//! `crates/disk/src/borrow.rs` as it was then, and set `IMAGES` and `TRACES` to the folders.

use std::os::unix::fs::FileExt;

use super::*;

async fn import(store: &tree::Memory, name: &str) -> Root {
    let path = format!("{}/{name}.raw", std::env::var("IMAGES").unwrap());
    let (file, mut leaves) = (std::fs::File::open(path).unwrap(), Vec::new());
    let size = file.metadata().unwrap().len();
    for span in 0..size / SPAN_BYTES {
        let mut bytes = vec![0; SPAN_BYTES as usize];
        file.read_exact_at(&mut bytes, span * SPAN_BYTES).unwrap();
        if let Some((page, chunk)) = format::Leaf::cut(bytes.into()).0.encode() {
            store.chunks.lock().insert(chunk.id(), chunk);
            leaves.push((span, page));
        }
    }
    tree::build(store, size, leaves).await.unwrap()
}

fn trace(name: &str) -> Profile {
    let path = format!("{}/{name}.csv", std::env::var("TRACES").unwrap());
    let read = |line: &str| {
        let fields: Vec<u64> = line.split(',').map(|field| field.parse().unwrap()).collect();
        fields[0]..fields[0] + fields[1]
    };
    Profile::from_ranges(std::fs::read_to_string(path).unwrap().lines().map(read))
}

async fn extents(store: &tree::Memory, root: Root, profile: &Profile) -> Vec<Mapped> {
    tree::extents(store, root, &profile.ranges().collect::<Vec<_>>()).await.unwrap()
}

#[tokio::test]
async fn coverage() {
    let store = &tree::Memory::default();
    let root = import(store, "web2.n2").await;
    let needed = extents(store, root, &trace("web2.n2")).await;
    for name in ["web1.n2", "db1.n2"] {
        let (donor, profile) = (import(store, name).await, trace(name));
        let record = serde_json::json!({
            "incarnation": 0, "attachment": 0, "holder": null, "root": donor,
            "journal": { "folded": 0, "segments": [], "ticket": 0 },
            "profile": tree::write_blob(store, profile.encode().into()).await.unwrap(),
            "boot_sample": sample(&extents(store, donor, &profile).await),
        });
        let donors = [(String::new(), serde_json::from_value(record).unwrap())];
        let borrowed = borrow(store, &donors, root).await.unwrap();
        for (how, profile) in [("by offset", profile), ("borrowed", borrowed)] {
            let chunks: HashSet<_> = extents(store, root, &profile).await.iter().map(|e| e.chunk).collect();
            let bytes = |all: bool| -> usize {
                needed.iter().filter(|e| all || chunks.contains(&e.chunk)).map(|e| e.length).sum()
            };
            let share = 100.0 * bytes(false) as f64 / bytes(true) as f64;
            println!("from {name} {how}: covers {share:.1}% with {} chunks", chunks.len());
        }
    }
    println!("needed: {} chunks", needed.iter().map(|e| e.chunk).collect::<HashSet<_>>().len());
}
