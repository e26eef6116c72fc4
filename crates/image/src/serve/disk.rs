//! A snapshot's disks as NBD exports.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use format::Root;
use nbd::{Errno, Extent, Piece, Stretch};
use tree::ReadError;

use super::reader::Reader;

/// How much of the disk one answer about holes or changes covers. Its map takes about a thousandth of that.
const STATUS_BYTES_MAX: u32 = 1 << 30;

pub struct Disks {
    /// As `VM/DISK`.
    pub by_name: BTreeMap<String, Disk>,
    pub bitmap: Option<String>,
}

#[derive(Clone)]
pub struct Disk {
    pub reader: Arc<Reader>,
    pub root: Root,
    /// Empty if the earlier snapshot has no such disk.
    pub earlier: Root,
}

impl nbd::Exports for Disks {
    type Export = Disk;

    fn names(&self) -> Vec<String> {
        self.by_name.keys().cloned().collect()
    }

    fn open(&self, name: &str) -> Result<Disk, String> {
        let disk = self.by_name.get(name).cloned();
        disk.ok_or_else(|| "the snapshot has no such disk; name it as VM/DISK".into())
    }

    fn bitmap(&self) -> Option<&str> {
        self.bitmap.as_deref()
    }
}

impl nbd::Export for Disk {
    fn size(&self) -> u64 {
        self.root.size
    }

    fn read_only(&self) -> bool {
        true
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let range = offset..offset + u64::from(len);
        let bytes = tree::read(&self.reader.walk(), self.root, range).await.map_err(complain)?;
        Ok(vec![Piece::Data(bytes)])
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        let (range, walk) = (window(offset, len), self.reader.walk());
        let data = tree::extents(&walk, self.root, std::slice::from_ref(&range)).await;
        let data = data.map_err(complain)?.into_iter();
        let runs = runs(range, data.map(|it| it.offset..it.offset + it.length as u64));
        Ok(runs.into_iter().map(|(len, is_data)| Extent { len, zero: !is_data }).collect())
    }

    async fn changes(&self, offset: u64, len: u32) -> Result<Vec<Stretch>, Errno> {
        let (range, walk) = (window(offset, len), self.reader.walk());
        let changed = tree::differences(&walk, self.root, self.earlier, range.clone()).await;
        let runs = runs(range, changed.map_err(complain)?);
        Ok(runs.into_iter().map(|(len, changed)| Stretch { len, changed }).collect())
    }
}

fn window(offset: u64, len: u32) -> Range<u64> {
    offset..offset + u64::from(len.min(STATUS_BYTES_MAX))
}

/// The lengths that `range` falls into, each with whether it is one of the `marked` parts, which ascend.
fn runs(range: Range<u64>, marked: impl IntoIterator<Item = Range<u64>>) -> Vec<(u32, bool)> {
    let (mut runs, mut at) = (Vec::<(u32, bool)>::new(), range.start);
    let mut go_to = |end: u64, is_marked| {
        let len = (end - std::mem::replace(&mut at, end)) as u32;
        match runs.last_mut() {
            _ if len == 0 => {}
            Some(last) if last.1 == is_marked => last.0 += len,
            _ => runs.push((len, is_marked)),
        }
    };
    for part in marked {
        go_to(part.start, false);
        go_to(part.end, true);
    }
    go_to(range.end, false);
    runs
}

/// The client hears only a number.
fn complain(error: ReadError) -> Errno {
    eprintln!("warning: a read failed: {error}");
    Errno::IO
}
