use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn plain(bytes: Vec<u8>) -> Input {
    Input::Coded(Chunk::data(bytes.into()), None)
}

fn chunk(input: &Input) -> &Chunk {
    let Input::Coded(chunk, _) = input else { panic!("it is forwarded") };
    chunk
}

fn round_trip(
    encoder: &mut Encoder,
    decoder: &mut Decoder,
    inputs: &[Input],
    budget: usize,
) -> (usize, usize) {
    let Piece { count, bytes, .. } = encoder.piece(inputs, budget);
    let count = count as usize;
    for (entry, chunk) in
        decoder.piece(&bytes, count).unwrap().into_iter().zip(inputs.iter().map(chunk))
    {
        assert_eq!(entry.open(chunk.id(), None).as_ref(), Some(chunk));
    }
    (count, bytes.len())
}

#[test]
fn a_piece_is_coded_against_the_pieces_before_it() {
    let (mut encoder, mut decoder) = (Encoder::new(Step::USUAL, Reach::Long), Decoder::default());
    let bytes = noise(1, 64 << 10);
    let first = round_trip(&mut encoder, &mut decoder, &[plain(bytes.clone())], usize::MAX);
    let second =
        round_trip(&mut encoder, &mut decoder, &[plain(bytes[4096..].to_vec())], usize::MAX);
    assert!(first.1 > 64 << 10 && second.1 < 100, "{first:?} {second:?}");
}

#[test]
fn forwarded_chunks_keep_their_places_and_are_checked() {
    let (mut encoder, mut decoder) = (Encoder::new(Step::USUAL, Reach::Long), Decoder::default());
    let old = noise(1, 32 << 10);
    let changed = Chunk::data([&old[..4096], &noise(2, 4096), &old[8192..]].concat().into());
    let new = Chunk::data(noise(3, 8192).into());
    let forwarded = || Input::Forwarded(new.pack());
    let delta = Input::Coded(changed.clone(), Some(Basis::Bytes(old.clone().into())));
    // The first pieces of the frame have nothing in them, and the stream must go on from that.
    for inputs in (0..40).map(|_| vec![forwarded()]).chain([vec![forwarded(), delta]]) {
        let piece = encoder.piece(&inputs, usize::MAX);
        assert!(piece.forwarded[0].is_some() && piece.len() < 8192 + 4096 + 100);
        let entries = decoder.entries(piece).unwrap();
        assert_eq!(entries.len(), inputs.len());
        for (entry, chunk) in entries.into_iter().zip([&new, &changed]) {
            let opened = entry.open_to_store(chunk.id(), Some(&old));
            assert_eq!(opened, Some((chunk.pack(), chunk.bytes().len())));
        }
    }
    let piece = encoder.piece(&[forwarded()], usize::MAX);
    assert_eq!(decoder.entries(piece).unwrap().remove(0).open_to_store(changed.id(), None), None);
}

#[test]
fn a_piece_ends_soon_after_its_budget() {
    let inputs: Vec<_> = (0..64).map(|seed| plain(noise(seed, 32 << 10))).collect();
    let (count, bytes) = round_trip(
        &mut Encoder::new(Step::QUICK, Reach::Long),
        &mut Decoder::default(),
        &inputs,
        200_000,
    );
    assert!(count >= 1 && bytes < 200_000 + 2 * CHUNK_BYTES_MAX, "{count} chunks in {bytes}");
}

#[test]
fn a_piece_that_unpacks_to_too_much_is_refused() {
    let bomb = zstd::encode_all(&vec![0; 64 << 20][..], 1).unwrap();
    assert!(Decoder::default().piece(&bomb, 1).is_none());
}

/// Sites of different releases must go on understanding each other.
#[test]
fn the_format_of_this_release_is_read() {
    let basis: Vec<u8> = (0..4096u32).map(|i| (i % 251) as u8).collect();
    let chunk = Chunk::data([&b"new"[..], &basis[..4093]].concat().into());
    // A frame with one raw block: an entry of 7 bytes that is a delta, with 3 literals and a copy.
    let piece = b"\x28\xb5\x2f\xfd\x00\x00\x40\x00\x00\x0f\x03new\xfd\x1f\x05";
    let entry = Decoder::default().piece(piece, 1).unwrap().remove(0);
    assert_eq!(entry.open(chunk.id(), Some(&basis)), Some(chunk));
}

#[test]
fn the_block_hashes_of_this_release_are_kept() {
    assert_eq!(
        block_hashes(&[[1; 4096], [2; 4096]].concat()),
        [77, 49, 169, 216, 212, 64, 135, 80, 227, 244, 50, 175]
    );
}

#[test]
fn a_block_is_not_taken_for_one_of_many_others() {
    let hashes = (0..30_000).map(|seed: u32| block_hashes(&seed.to_le_bytes().repeat(1024)));
    assert_eq!(std::collections::HashSet::<_>::from_iter(hashes).len(), 30_000);
}

proptest! {
    #[test]
    fn blocks_that_the_destination_holds_in_any_order_stay_home(held in prop::collection::vec(0..40u64, 1..60), wanted in prop::collection::vec(0..40u64, 1..=32)) {
        let blocks = |seeds: &[u64]| Vec::from_iter(seeds.iter().flat_map(|seed| noise(*seed, 4096)));
        let (basis, target) = (blocks(&held), blocks(&wanted));
        let new = wanted.iter().filter(|seed| !held.contains(seed)).count();
        let delta = delta::encode_by_hashes(&target, &block_hashes(&basis));
        prop_assert_eq!(delta.is_none(), new == wanted.len());
        if let Some(delta) = delta {
            prop_assert!(delta.len() <= new * 4096 + 9 * wanted.len());
            prop_assert_eq!(delta::decode(&delta, &basis), Some(target));
        }
    }

    #[test]
    fn edits_cost_about_their_own_size(edits in prop::collection::vec((0..30_000usize, 0..200usize, 0..200usize), 0..8), is_page: bool) {
        let basis = noise(1, 32 << 10);
        let mut target = basis.clone();
        for (at, removed, added) in &edits {
            target.splice(*at..at + removed, noise(2 + *at as u64, *added));
        }
        let delta = delta::encode(&target, &basis, is_page).unwrap();
        prop_assert!(delta.len() < 20 + edits.len() * 700, "{}", delta.len());
        prop_assert_eq!(delta::decode(&delta, &basis), Some(target));
    }

    #[test]
    fn any_bytes_are_parsed_without_a_panic(bytes: Vec<u8>, basis: Vec<u8>, count in 0..4usize) {
        delta::decode(&bytes, &basis);
        Decoder::default().piece(&bytes, count);
        Decoder::default().piece(&zstd::encode_all(&bytes[..], 1).unwrap(), count);
    }
}
