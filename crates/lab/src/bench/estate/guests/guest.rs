//! One guest on its disk. Its ledger stays true wherever one of these calls is dropped.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use nbd::Client;

use super::disk::{DISK_BYTES, Load, PLACE_BYTES, Request};
use super::ledger::{FLUSH_EVERY, Ledger, unix_s};

const CHECKS_AT_ONCE: usize = 4;
const BASE_PIECE_BYTES: usize = 512 << 10;

pub struct Guest {
    pub ledger: Ledger,
    pub load: Load,
    pub base: bytes::Bytes,
}

impl Guest {
    /// Finds which of its writes the disk has, replays a recorded boot, and flushes a write.
    pub async fn boot(&mut self, disk: &Client) -> anyhow::Result<()> {
        self.recover(disk).await?;
        for request in self.load.boot(self.ledger.boots() - 1) {
            match request {
                Request::ReadBase(range) => self.check_base(disk, range).await?,
                Request::ReadSlot(slot) => {
                    let right = self.ledger.slot_after(&self.load, slot, self.ledger.sent);
                    ensure!(self.read(disk, slot).await? == right, "wrong bytes in slot {slot}");
                }
                Request::Write => self.write(disk).await.map(drop)?,
                Request::Flush => self.flush(disk).await?,
            }
        }
        self.write(disk).await?;
        self.flush(disk).await
    }

    /// Makes the next write, with any flush that is due, and returns its bytes.
    pub async fn write(&mut self, disk: &Client) -> anyhow::Result<u64> {
        self.ledger.sent += 1;
        let bytes = self.send(disk, self.ledger.sent).await?;
        self.ledger.acknowledge(unix_s());
        if self.ledger.sent.is_multiple_of(FLUSH_EVERY) {
            self.flush(disk).await?;
        }
        Ok(bytes)
    }

    /// Reads the base, every slot in use, and whatever else the disk does not call zeros. Returns the bytes.
    pub async fn check(&self, disk: &Client) -> anyhow::Result<u64> {
        let (load, writes) = (&self.load, self.ledger.sent);
        let (mut places, mut at) = (BTreeMap::new(), load.base_bytes);
        for extent in disk.block_status(at, DISK_BYTES - at).await? {
            let end = at + u64::from(extent.len);
            if !extent.zero {
                places.extend((at / PLACE_BYTES..end.div_ceil(PLACE_BYTES)).map(|it| (it, None)));
            }
            at = end;
        }
        for slot in (1..=writes.min(load.slots)).map(|number| number % load.slots) {
            places.insert(load.slot_bytes(self.ledger.id, slot).start / PLACE_BYTES, Some(slot));
        }
        let bytes = load.base_bytes + places.len() as u64 * PLACE_BYTES;
        let checks = stream::iter(places).map(|(place, slot)| async move {
            let found = disk.read(place * PLACE_BYTES, PLACE_BYTES as usize).await?;
            let right = slot.map(|slot| self.ledger.slot_after(load, slot, writes));
            let mut right = right.unwrap_or_default();
            right.resize(found.len(), 0);
            ensure!(found == right, "wrong bytes after byte {}", place * PLACE_BYTES);
            Ok(())
        });
        checks.buffer_unordered(CHECKS_AT_ONCE).try_collect::<()>().await?;
        for at in (0..load.base_bytes).step_by(BASE_PIECE_BYTES) {
            self.check_base(disk, at..load.base_bytes.min(at + BASE_PIECE_BYTES as u64)).await?;
        }
        Ok(bytes)
    }

    /// Mends the writes that a crash tore, as a file system replays its journal.
    async fn recover(&mut self, disk: &Client) -> anyhow::Result<()> {
        let (mut edge, mut beyond) = (0, self.ledger.sent + 1);
        // Most boots have lost nothing.
        let mut guess = self.ledger.acknowledged.max(1);
        while edge + 1 < beyond {
            let found = self.read(disk, guess % self.load.slots).await?;
            let number = u64::from_le_bytes(*found.first_chunk().context("a short read")?);
            *(if number >= guess { &mut edge } else { &mut beyond }) = guess;
            guess = edge.midpoint(beyond);
        }
        let slots = self.ledger.around(edge).map(|number| number % self.load.slots);
        let found = try_join_all(slots.map(|slot| self.read(disk, slot))).await?;
        let again = self.ledger.judge(&self.load, edge, &found)?;
        for number in again.clone() {
            self.send(disk, number).await?;
        }
        disk.flush().await?;
        self.ledger.begin_life(*again.end());
        Ok(())
    }

    async fn flush(&mut self, disk: &Client) -> anyhow::Result<()> {
        disk.flush().await?;
        self.ledger.flushed = self.ledger.acknowledged;
        Ok(())
    }

    async fn send(&self, disk: &Client, number: u64) -> anyhow::Result<u64> {
        let slot = self.load.slot_bytes(self.ledger.id, number % self.load.slots);
        disk.write(slot.start, self.ledger.bytes(&self.load, number).into(), false).await?;
        Ok(slot.end - slot.start)
    }

    async fn read(&self, disk: &Client, slot: u64) -> anyhow::Result<bytes::Bytes> {
        let slot = self.load.slot_bytes(self.ledger.id, slot);
        Ok(disk.read(slot.start, (slot.end - slot.start) as usize).await?)
    }

    async fn check_base(&self, disk: &Client, range: Range<u64>) -> anyhow::Result<()> {
        let right = &self.base[range.start as usize..range.end as usize];
        let found = disk.read(range.start, right.len()).await?;
        ensure!(found == right, "wrong bytes in the base, at {range:?}");
        Ok(())
    }
}
