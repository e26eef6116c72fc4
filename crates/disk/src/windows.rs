//! Stretches of disks that have been joined into one buffer each, just ahead of a scan.
//!
//! An old disk is in five times as many slices as a fresh one, and a guest would wait for the work
//! on each. A window only repeats chunks, so a read that misses one costs time and nothing else.
//! See journal/old-disks.md.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use format::Root;
use parking_lot::Mutex;

use crate::draft::join;

pub(crate) const WINDOW_BYTES: u64 = 1 << 20;
/// Fewer slices cost a guest less than copying them costs its host. A fresh disk's window has 32.
const SLICES_MIN: usize = 64;
/// Enough for eight scans at once.
const WINDOWS_MAX: usize = 64;

/// Each with its offset and its disk, oldest first.
#[derive(Default)]
pub(crate) struct Windows(Mutex<VecDeque<(u64, Root, Bytes)>>);

impl Windows {
    /// Joins the slices of `range`, if that is a whole window and they are many.
    pub fn offer(&self, root: Root, range: &Range<u64>, slices: Vec<Bytes>) {
        if range.end - range.start == WINDOW_BYTES && slices.len() >= SLICES_MIN {
            let bytes = join(slices);
            let mut windows = self.0.lock();
            if windows.len() == WINDOWS_MAX {
                windows.pop_front();
            }
            windows.push_back((range.start, root, bytes));
        }
    }

    /// `part` is from [`split`]. The read that reaches a window's end drops it.
    pub fn read(&self, root: Root, part: &Range<u64>) -> Option<Bytes> {
        let (start, mut windows) = (part.start - part.start % WINDOW_BYTES, self.0.lock());
        let index = windows.iter().position(|(at, of, _)| (*at, *of) == (start, root))?;
        let bytes = match part.end - start {
            WINDOW_BYTES => windows.remove(index)?.2,
            _ => windows[index].2.clone(),
        };
        Some(bytes.slice((part.start - start) as usize..(part.end - start) as usize))
    }
}

/// The parts of these bytes that each lie in one window.
pub(crate) fn split(Range { mut start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let part = start..end.min((start | (WINDOW_BYTES - 1)).saturating_add(1));
        start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = WINDOW_BYTES;

    #[test]
    fn a_window_serves_its_own_root_until_its_end_is_read() {
        let (windows, root) = (Windows::default(), Root::zeros(9 * MIB));
        let slices = (0..=255).map(|byte| vec![byte; 4096].into()).collect();
        windows.offer(root, &(MIB..2 * MIB), slices);
        let parts = Vec::from_iter(split(MIB - 1..MIB + 4097));
        assert_eq!(parts, [MIB - 1..MIB, MIB..MIB + 4097]);
        assert_eq!(windows.read(root, &parts[0]), None);
        assert_eq!(windows.read(Root::zeros(8 * MIB), &parts[1]), None);
        assert_eq!(windows.read(root, &parts[1]).unwrap()[4095..], [0, 1]);
        assert_eq!(windows.read(root, &(2 * MIB - 1..2 * MIB)).unwrap()[..], [255]);
        assert_eq!(windows.read(root, &parts[1]), None);
    }
}
