//! Where a command writes a file that its user has named.

use std::fs::{File, Permissions};
use std::io::Read;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tempfile::NamedTempFile;

/// What a path leads to. A link stays a link, and a pipe or a terminal is written to.
pub struct OutFile {
    path: PathBuf,
    /// For a plain file, which is replaced only with a whole one.
    draft: Option<NamedTempFile>,
}

impl OutFile {
    /// Fails at once if it could not be written. A plain file will have this `mode`, less the umask.
    pub fn new(path: &Path, mode: u32) -> anyhow::Result<Self> {
        let kind = path.metadata().ok().map(|it| it.file_type());
        ensure!(!kind.is_some_and(|it| it.is_block_device()), "it is a disk; name a file");
        ensure!(!kind.is_some_and(|it| it.is_dir()), "it is a folder; name a file in it");
        if kind.is_some_and(|it| !it.is_file()) {
            return Ok(Self { path: path.into(), draft: None });
        }
        let path = match path.is_symlink() {
            true => path.canonicalize().context("it is a link that leads to no file")?,
            false => std::path::absolute(path)?,
        };
        let mut builder = tempfile::Builder::new();
        let draft = builder.permissions(Permissions::from_mode(mode)).tempfile_in(folder(&path))?;
        Ok(Self { path, draft: Some(draft) })
    }

    /// The plain file that it replaces, if that exists.
    pub fn replaces(&self) -> Option<&Path> {
        self.draft.as_ref().map(|_| &*self.path)
    }

    /// Returns how many bytes it wrote.
    pub fn write(self, mut contents: impl Read) -> anyhow::Result<u64> {
        let Some(mut draft) = self.draft else {
            let mut stream = File::options().write(true).open(&self.path)?;
            return Ok(std::io::copy(&mut contents, &mut stream)?);
        };
        let bytes = std::io::copy(&mut contents, &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(&self.path)?;
        File::open(folder(&self.path))?.sync_all()?;
        Ok(bytes)
    }
}

fn folder(file: &Path) -> &Path {
    file.parent().unwrap_or(file)
}
