//! A gzip file: one member or more, and perhaps zeros that pad it.

use std::io::{self, BufRead, Read};

use flate2::bufread::GzDecoder;

const FIRST_MAGIC_BYTE: u8 = 0x1f;

pub(super) struct Members<R>(Option<GzDecoder<R>>);

impl<R: BufRead> Members<R> {
    pub fn new(file: R) -> Self {
        Self(Some(GzDecoder::new(file)))
    }
}

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let read = member.read(into)?;
            if read > 0 || into.is_empty() {
                return Ok(read);
            }
            let mut rest = self.0.take().expect("it was just read").into_inner();
            if rest.fill_buf()?.first() == Some(&FIRST_MAGIC_BYTE) {
                *self = Self::new(rest);
            } else if rest.bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_some() {
                // They cannot be told from a member that has lost its header.
                return Err(io::Error::other(
                    "other bytes, such as a signature, follow its compressed data",
                ));
            }
        }
        Ok(0)
    }
}
