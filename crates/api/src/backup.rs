//! The envelope of a catalog backup: an `age` file whose header says which site it is of.
//!
//! A machine that only makes backups cannot open them, and must still tell its site's from another's.

use std::cell::Cell;
use std::collections::HashSet;
use std::io::{self, BufRead, Write};
use std::sync::Arc;

use age::pq::Recipient;
use age::{DecryptError, Decryptor, EncryptError, Encryptor};
use age_core::format::{FileKey, Stanza};
use bytes::Bytes;
use format::Fingerprint;
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;

/// Other readers of the format pass over a stanza that they do not know.
const OWNER_TAG: &str = "flockshift-site";

/// The site that a backup is of, by the fingerprint of its authority. It guards against mistakes, and proves nothing.
#[derive(Debug, PartialEq)]
pub struct Owner(String);

impl Owner {
    pub fn of_authority(ca_pem: &str) -> Self {
        Self(Fingerprint::of_data(ca_pem.as_bytes()).to_string())
    }

    /// `None` unless it is an encrypted backup from release 0.10.0 or later.
    pub fn in_header(file: impl BufRead) -> Option<Self> {
        let found = OwnerFinder::default();
        let header = Decryptor::new_buffered(file).ok()?;
        let _opens_nothing = header.decrypt(std::iter::once(&found as _));
        found.0.take()
    }
}

#[derive(Default)]
struct OwnerFinder(Cell<Option<Owner>>);

impl age::Identity for OwnerFinder {
    fn unwrap_stanza(&self, stanza: &Stanza) -> Option<Result<FileKey, DecryptError>> {
        if stanza.tag == OWNER_TAG {
            self.0.set(stanza.args.first().cloned().map(Owner));
        }
        None
    }
}

struct Address<'a>(&'a Recipient, &'a Owner);

impl age::Recipient for Address<'_> {
    fn wrap_file_key(&self, key: &FileKey) -> Result<(Vec<Stanza>, HashSet<String>), EncryptError> {
        let Self(recipient, Owner(owner)) = self;
        let (mut stanzas, labels) = recipient.wrap_file_key(key)?;
        stanzas.push(Stanza { tag: OWNER_TAG.into(), args: vec![owner.clone()], body: Vec::new() });
        Ok((stanzas, labels))
    }
}

/// What has been encrypted, and not yet passed on.
#[derive(Clone, Default)]
struct Pending(Arc<Mutex<Vec<u8>>>);

impl Write for Pending {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Encrypts a backup piece by piece. One whose text fails is left without its end, so it cannot be opened.
pub fn encrypt<S: Stream<Item = io::Result<Bytes>> + Unpin>(
    text: S,
    key: &Recipient,
    owner: &Owner,
) -> io::Result<impl Stream<Item = io::Result<Bytes>> + use<S>> {
    let encryptor = Encryptor::with_recipients(std::iter::once(&Address(key, owner) as _));
    let pending = Pending::default();
    let writer = encryptor.map_err(io::Error::other)?.wrap_output(pending.clone())?;
    Ok(stream::try_unfold(Some((text, writer)), move |state| {
        let pending = pending.clone();
        async move {
            let Some((mut text, mut writer)) = state else { return Ok(None) };
            let next = match text.try_next().await? {
                Some(piece) => writer.write_all(&piece).map(|()| Some((text, writer)))?,
                None => writer.finish().map(|_| None)?,
            };
            Ok(Some((std::mem::take(&mut *pending.0.lock()).into(), next)))
        }
    }))
}
