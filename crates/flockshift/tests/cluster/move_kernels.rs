//! The place of a directly booted kernel in what a move sends first.

use anyhow::{Result, ensure};
use lab::Role;
use lab::emulator::Side;
use lab::harness::{PATIENCE, text};
use lab::wait::until;

use crate::flock_support::*;

const KERNEL_BYTES: usize = 4 << 20;
const BOOT_SET_BYTES: usize = 4 << 20;
/// Enough that every link node has boot sets to fetch.
const VMS: usize = 6;
const HALT_FOR_EVER: [u8; 3] = [0xf4, 0xeb, 0xfd];

#[tokio::test]
async fn a_kernel_crosses_ahead_of_the_boot_sets() -> Result<()> {
    let lab = &cluster(&["--hosts", "1"]).await?;
    let write_noise = |name: &str, length| {
        let mut bytes = vec![0; length];
        rand::fill(&mut bytes[4096..]);
        // As a kernel, it halts where it is entered.
        bytes[0x200..0x203].copy_from_slice(&HALT_FOR_EVER);
        std::fs::write(lab.dir().join(name), bytes)
    };
    write_noise("kernel", KERNEL_BYTES)?;
    let mut flock = "name = 'shop'\n".to_owned();
    for vm in 0..VMS {
        write_noise(&format!("{vm}.raw"), BOOT_SET_BYTES)?;
        flock += &format!(
            "[[vm]]
            name = 'vm{vm}'
            memory = '128MiB'
            kernel = 'kernel'
            disks = [{{ name = 'root', image = '{vm}.raw' }}]\n"
        );
    }
    let file = lab.dir().join("flock.toml");
    std::fs::write(&file, flock)?;
    lab.json(&["import", text(&file), "east"]).await?;
    for uri in served(lab, "launch east:shop --disks-only").await? {
        nbd::Client::connect(&uri).await?.read(0, BOOT_SET_BYTES).await?;
    }

    // A flock that is served as disks only would move without its kernel.
    lab.json(&["stop", "east:shop"]).await?;
    lab.json(&["launch", "east:shop"]).await?;

    lab.set_rate("6mbit").await?;
    let before = lab.link_bytes().await?;
    detach(lab, "move east:shop west --force").await?;
    let boot_files = lab.node(&lab.nodes(Side::West, Role::Host)[0])?.data_dir.join("host/boot");
    until("the kernel at its host", PATIENCE, async || {
        ensure!(std::fs::read_dir(&boot_files)?.next().is_some(), "it has no boot files");
        Ok(())
    })
    .await?;
    // Beside the boot sets, the kernel is whole only after two to four times its size.
    let sent = lab.link_bytes().await? - before;
    assert!(sent < KERNEL_BYTES as u64 * 3 / 2, "{sent} bytes crossed before the kernel was whole");
    Ok(())
}
