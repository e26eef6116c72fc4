//! What a user brings to an import: images, a flock file and a credential.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use flock::ImportRequest;
use format::Name;
use image::{Begun, Import};
use lab::client::Cli;
use lab::harness::Lab;
use rand::{Rng, SeedableRng};

pub const BINARY: &str = env!("CARGO_BIN_EXE_flockshift");
pub const MIB: usize = 1 << 20;

pub async fn small_lab() -> Result<Lab> {
    Lab::up(BINARY, &["--nodes", "3", "--hosts", "1", "--rtt", "2ms"]).await
}

/// Bytes that do not compress.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn sparse(path: &Path, size: u64, pieces: &[(u64, &[u8])]) -> Result<()> {
    let file = File::create(path)?;
    file.set_len(size)?;
    Ok(pieces.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?)
}

/// Writes `NAME.toml` with one VM, `vm`, whose disks `d0`, `d1`... are these images.
pub fn flock_file(dir: &Path, name: &str, images: &[&str]) -> Result<String> {
    let disk = |(n, image)| format!("{{ name = \"d{n}\", image = \"{image}\" }},");
    let disks: String = images.iter().enumerate().map(disk).collect();
    let path = dir.join(format!("{name}.toml"));
    std::fs::write(
        &path,
        format!("name = \"{name}\"\n[[vm]]\nname = \"vm\"\ndisks = [{disks}]\n"),
    )?;
    Ok(path.display().to_string())
}

/// A flock file whose one disk holds `bytes`.
pub fn flock_of(dir: &Path, name: &str, bytes: &[u8]) -> Result<String> {
    std::fs::write(dir.join(format!("{name}.raw")), bytes)?;
    flock_file(dir, name, &[&format!("{name}.raw")])
}

/// Opens an import, and gives no totals.
pub async fn begin(client: &api::Client, flock: &str) -> Result<Import> {
    match Import::begin(client, &Name::new(flock)?, &ImportRequest::default()).await? {
        Begun::Open(import) => Ok(import),
        Begun::Done(_) => anyhow::bail!("the request id was fresh"),
    }
}

/// Exports into a new folder under `dir`.
pub async fn export(cli: &Cli, dir: &Path, target: &str) -> Result<PathBuf> {
    let out = tempfile::tempdir_in(dir)?.keep();
    cli.json(&["export", target, lab::harness::text(&out)]).await?;
    Ok(out)
}

/// The bytes of the first disk of a flock made by [`flock_file`].
pub async fn first_disk(cli: &Cli, dir: &Path, target: &str) -> Result<Vec<u8>> {
    Ok(std::fs::read(export(cli, dir, target).await?.join("vm/d0.raw"))?)
}

/// Runs a program in `dir`. No argument holds a space.
pub fn run(dir: &Path, line: &str) -> Result<String> {
    let mut words = line.split(' ');
    let output = Command::new(words.next().unwrap_or("")).args(words).current_dir(dir).output()?;
    ensure!(
        output.status.success(),
        "`{line}`: {}",
        String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat())
    );
    Ok(String::from_utf8(output.stdout)?)
}

/// Creates a credential at both sites, and a client configuration that uses it.
pub async fn credential(lab: &Lab, name: &str, options: &[&str]) -> Result<(Cli, api::Config)> {
    let mut config = api::Config::load(Some(&lab.dir().join("config.toml")))?;
    for (site, entry) in &mut config.sites {
        let created = lab.json(&[&["credential", "create", site, name], options].concat()).await?;
        entry.token = created["token"].as_str().unwrap_or_default().into();
    }
    config.path = lab.dir().join(format!("as-{name}.toml"));
    std::fs::write(&config.path, config.to_toml()?)?;
    Ok((Cli::new(BINARY.into(), config.path.clone()), config))
}

#[track_caller]
pub fn says(text: &str, words: &[&str]) {
    assert!(words.iter().all(|word| text.contains(word)), "{words:?} are not all in: {text}");
}
