//! Finds a flock file's images among the drives of a running QEMU.

use std::io;
use std::path::{Path, PathBuf};

use serde_json::Value;

/// The top of what a guest's device writes to.
#[derive(Clone, Debug, PartialEq)]
pub struct Drive {
    pub node: String,
    pub file: String,
    pub size: u64,
    pub is_writable: bool,
}

/// An image as the flock file spells it, and as a path from here.
#[derive(Clone)]
pub struct Wanted {
    pub spelling: String,
    pub path: PathBuf,
}

impl Wanted {
    /// QEMU knows only the name that it was given, which may be relative to a folder that it has left.
    fn is(&self, drive: &Drive) -> bool {
        let file = Path::new(&drive.file);
        let Ok(real) = self.path.canonicalize() else { return self.spelling == drive.file };
        match file.is_absolute() {
            true => file.canonicalize().is_ok_and(|file| file == real),
            false => {
                let tail = file.strip_prefix("./").unwrap_or(file);
                self.path.ends_with(tail) || real.ends_with(tail)
            }
        }
    }
}

/// One drive for each image, from the answer to `query-block`. A drive that takes writes and is left out is an
/// error, since its data would be lost without a word.
pub fn find(blocks: &[Value], images: &[Wanted]) -> io::Result<Vec<Drive>> {
    let mut drives = Vec::from_iter(blocks.iter().filter_map(|block| drive(&block["inserted"])));
    let all = Vec::from_iter(drives.iter().map(|drive| drive.file.as_str())).join(", ");
    let mut found = Vec::new();
    for image in images {
        let mut matching = Vec::from_iter(drives.extract_if(.., |drive| image.is(drive)));
        found.push(matching.pop().filter(|_| matching.is_empty()).ok_or_else(|| {
            io::Error::other(format!(
                "{} is not exactly one of its disks, which are: {all}; name each as QEMU does",
                image.spelling
            ))
        })?);
    }
    match drives.iter().find(|drive| drive.is_writable) {
        Some(drive) => Err(io::Error::other(format!(
            "it also writes to {}; list that among its disks, or as its firmware_vars",
            drive.file
        ))),
        None => Ok(found),
    }
}

fn drive(medium: &Value) -> Option<Drive> {
    let name = medium["file"].as_str()?;
    // QEMU describes a stack of nodes in JSON if it has a filter or options.
    let stack = name.strip_prefix("json:").and_then(|it| serde_json::from_str::<Value>(it).ok());
    let bottom = std::iter::successors(stack.as_ref(), |node| node.get("file")).last();
    Some(Drive {
        node: medium["node-name"].as_str().unwrap_or_default().into(),
        file: bottom.and_then(|node| node["filename"].as_str()).unwrap_or(name).into(),
        size: medium["image"]["virtual-size"].as_u64().unwrap_or_default(),
        is_writable: medium["ro"] != true,
    })
}

/// The drive's node, or the one below its `copy-on-read` filter, which would copy all that is read into the image.
/// `stacks` is the answer to `query-blockstats`, and `nodes` that to `query-named-block-nodes`.
pub fn node_to_read<'a>(drive: &'a Drive, stacks: &'a [Value], nodes: &[Value]) -> &'a str {
    let copies = |name: &Value| {
        nodes.iter().any(|node| node["node-name"] == *name && node["drv"] == "copy-on-read")
    };
    let top = stacks.iter().find(|stack| stack["node-name"] == *drive.node);
    // There, a node's `parent` is the one below it.
    let stack = std::iter::successors(top, |node| node.get("parent"));
    let filter = stack.filter(|node| copies(&node["node-name"])).last();
    filter.and_then(|it| it["parent"]["node-name"].as_str()).unwrap_or(&drive.node)
}

/// The bitmaps of all drives, each after its node.
pub fn bitmaps(blocks: &[Value]) -> impl Iterator<Item = (&str, &Value)> {
    blocks.iter().flat_map(|block| {
        let node = block["inserted"]["node-name"].as_str().unwrap_or_default();
        let bitmaps = block["inserted"]["dirty-bitmaps"].as_array().into_iter().flatten();
        bitmaps.map(move |bitmap| (node, bitmap))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn every_image_is_one_drive_and_every_written_drive_is_an_image() {
        let folder = tempfile::tempdir().unwrap();
        let (real, link) = (folder.path().join("a.qcow2"), folder.path().join("link"));
        std::fs::write(&real, "").unwrap();
        std::os::unix::fs::symlink(&real, &link).unwrap();
        let wanted = [Wanted { spelling: "link".into(), path: link }];
        let find = |drives: &[(&str, bool)]| {
            let block =
                |(file, ro): &(&str, bool)| json!({ "inserted": { "file": file, "ro": ro } });
            let blocks =
                Vec::from_iter(drives.iter().map(block).chain([json!({ "device": "cd" })]));
            find(&blocks, &wanted).map(|found| found.len()).map_err(|error| error.to_string())
        };
        let real = real.to_str().unwrap();
        let file = |name| json!({ "driver": "qcow2", "file": { "filename": name } });
        let throttled = format!("json:{}", json!({ "driver": "throttle", "file": file(real) }));
        for name in [real, "a.qcow2", "./a.qcow2", &throttled] {
            assert_eq!(find(&[(name, false), ("/install.iso", true)]), Ok(1), "{name}");
        }
        let overlay = json!({ "backing": file(real), "file": { "filename": "/top.qcow2" } });
        let overlay = format!("json:{overlay}");
        for drives in [&[(&*overlay, false)][..], &[(real, false), ("a.qcow2", false)], &[]] {
            assert!(find(drives).unwrap_err().contains("not exactly one"), "{drives:?}");
        }
        assert!(find(&[(real, false), ("/b.raw", false)]).unwrap_err().contains("/b.raw"));
    }
}
