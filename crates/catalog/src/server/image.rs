//! An [`Image`] on its way to another voter, in pieces. Neither end ever holds its whole encoding,
//! which is several times the size of the records in memory.

use postcard::Error;
use xxhash_rust::xxh3::Xxh3;

use super::disk::{Head, Image};
use crate::protocol::PAGE_BYTES;

/// Together, the pieces are the postcard encoding of the image.
pub fn pieces(image: &Image) -> impl Iterator<Item = postcard::Result<Vec<u8>>> {
    let mut start = Some(postcard::to_stdvec(&(&image.head, image.rows.len())));
    let mut rows = image.rows.iter();
    std::iter::from_fn(move || {
        let mut piece = start.take().or_else(|| (rows.len() > 0).then(|| Ok(Vec::new())))?;
        while piece.as_ref().is_ok_and(|bytes| bytes.len() < PAGE_BYTES)
            && let Some(row) = rows.next()
        {
            piece = piece.and_then(|bytes| postcard::to_extend(row, bytes));
        }
        Some(piece)
    })
}

/// As much of an image as has arrived. Its pieces may end anywhere.
#[derive(Default)]
pub struct Arriving {
    hasher: Xxh3,
    pub offset: u64,
    /// The start of something that is not whole yet.
    rest: Vec<u8>,
    /// With the number of rows to expect.
    image: Option<(Image, usize)>,
}

impl Arriving {
    pub fn add(&mut self, piece: &[u8]) -> postcard::Result<()> {
        self.hasher.update(piece);
        self.offset += piece.len() as u64;
        self.rest.extend_from_slice(piece);
        let mut rest = &self.rest[..];
        loop {
            let taken = match &mut self.image {
                None => {
                    postcard::take_from_bytes::<(Head, usize)>(rest).map(|((head, rows), rest)| {
                        self.image = Some((Image { head, rows: Vec::new() }, rows));
                        rest
                    })
                }
                Some((image, _)) => postcard::take_from_bytes(rest).map(|(row, rest)| {
                    image.rows.push(row);
                    rest
                }),
            };
            match taken {
                Ok(after) => rest = after,
                Err(Error::DeserializeUnexpectedEnd) => break,
                Err(error) => return Err(error),
            }
        }
        self.rest = rest.to_vec();
        Ok(())
    }

    /// `None` unless all of it arrived as it was sent.
    pub fn finish(self, checksum: u64) -> Option<Image> {
        let (image, rows) = self.image?;
        (self.hasher.digest() == checksum && image.rows.len() == rows).then_some(image)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::packed::Packed;
    use crate::server::records::Stored;

    #[test]
    fn pieces_are_the_whole_encoding_and_may_be_cut_anywhere() {
        let row = |n: u64| {
            (format!("t/{n}").into(), Stored::new(n, Packed::new(vec![n as u8; 9000].into())))
        };
        let image = Image { head: Head::default(), rows: (0..1000).map(row).collect() };
        let whole = postcard::to_stdvec(&image).unwrap();
        let pieces: Vec<_> = pieces(&image).map(Result::unwrap).collect();
        assert!(pieces.len() == 3 && pieces.concat() == whole);

        let arrive = |bytes: &[u8]| {
            let mut arriving = Arriving::default();
            let (start, rest) = bytes.split_at(2);
            [start]
                .into_iter()
                .chain(rest.chunks(7919))
                .for_each(|piece| arriving.add(piece).unwrap());
            arriving.finish(xxhash_rust::xxh3::xxh3_64(&whole))
        };
        assert!(postcard::to_stdvec(&arrive(&whole).unwrap()).unwrap() == whole);
        assert!(arrive(&whole[..whole.len() - 1]).is_none());
    }
}
