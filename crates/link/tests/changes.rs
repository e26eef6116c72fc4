//! The pages in which a map differs from its basis cross without any of its data.

mod common;

use std::collections::BTreeSet;

use common::*;
use format::{Fingerprint, Page, Root};
use link::testing::{Pair, Side};
use link::{LinkError, Wanted};
use tree::ChunkSource;

const SPAN: usize = 4 * MIB;

/// The map's pages and its chunks.
async fn parts(side: &Side, root: Root) -> (BTreeSet<Fingerprint>, BTreeSet<Fingerprint>) {
    let (mut all, mut due) = (BTreeSet::new(), vec![root.top.unwrap().page]);
    while let Some(id) = due.pop() {
        if all.insert(id) && id.is_page() {
            due.extend(Page::decode(&side.site().get(&[id]).await.unwrap()[0]).unwrap().children());
        }
    }
    all.into_iter().partition(|id| id.is_page())
}

async fn held(side: &Side, ids: &BTreeSet<Fingerprint>) -> usize {
    let held = side.site().have(&Vec::from_iter(ids.iter().copied()), 0).await.unwrap();
    held.into_iter().filter(|is_held| *is_held).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_cross_whole_and_alone_through_a_cut_and_a_lost_link_node() {
    let Pair { east, mut west, wire } = Pair::start().await;
    let mut bytes = noise(1, 6 * SPAN);
    let (basis, _) = tokio::join!(store(&east, &bytes), store(&west, &bytes));
    let (_, old_chunks) = parts(&east, basis).await;
    for (seed, are_many) in [(2, false), (3, true)] {
        for span in [0, 2, 5] {
            bytes[span * SPAN + MIB..][..MIB / 4]
                .copy_from_slice(&noise(seed + 9 * span as u64, MIB / 4));
        }
        let root = store(&east, &bytes).await;
        let transfer = &west.transfer_from(&east, &format!("job{seed}")).await;
        let all = &[Wanted { root, basis: Some(basis), profile: None }];
        let link = west.link();
        let bring = async || match are_many {
            true => link.bring_many_changes(transfer, all).await,
            false => link.bring_changes(transfer, all).await.map(|are_all| assert!(are_all)),
        };
        wire.cut();
        assert!(matches!(soon(bring()).await, Err(LinkError::Unavailable(_))));
        wire.heal();
        west.restart_link_node(0).await;
        until(async || bring().await.is_ok()).await;

        let (pages, chunks) = parts(&east, root).await;
        assert_eq!(held(&west, &pages).await, pages.len());
        assert_eq!(held(&west, &(&chunks - &old_chunks)).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_map_with_no_basis_brings_its_top_page_once() {
    let Pair { east, west, wire } = Pair::start().await;
    let root = store(&east, &noise(1, 3 * SPAN)).await;
    let transfer = &west.transfer_from(&east, "job").await;
    until(async || west.link().bring_changes(transfer, &[wanted(root)]).await.is_ok()).await;
    assert_eq!(held(&west, &parts(&east, root).await.0).await, 1);
    wire.cut();
    west.link().bring_changes(transfer, &[wanted(root)]).await.unwrap();
}
