//! Files written by format 1, which every later release must still open.

use std::time::Duration;

use format::Name;
use rpc::{Authority, Endpoint, Peer, Router};
use tokio_util::sync::CancellationToken;

use crate::server::disk::{self, Update};
use crate::server::folder;
use crate::{Catalog, Dump, Node, NodeState, Restored, Role};

const BACKUP: &str = include_str!("../../../fixtures/backup-1.json");
/// The backup's records as a checkpoint, then a log of a blank entry, a change of members, and a
/// transaction that sets the node's weight to 7 and deletes the `restored` record.
const DATABASE: &[u8] = include_bytes!("../../../fixtures/catalog-1.redb.zst");

#[test]
fn a_backup_is_read_and_written_back_the_same() {
    let dump: Dump = serde_json::from_str(BACKUP).unwrap();
    let node: Node = dump.get("east-1").unwrap().unwrap();
    assert_eq!((dump.revision(), dump.records()), (42, 2));
    assert!(node.has(Role::Catalog) && node.state == NodeState::Active && node.weight == 4);
    assert_eq!(serde_json::to_string_pretty(&dump).unwrap(), BACKUP.trim_end());

    let newer = serde_json::from_str::<Dump>(&BACKUP.replace("catalog-1", "catalog-2"));
    assert!(newer.unwrap_err().to_string().contains("flockshift-catalog-2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voters_file_is_opened_and_its_log_replayed() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("catalog.redb"), zstd::decode_all(DATABASE).unwrap()).unwrap();
    let name = Name::new("east-1").unwrap();
    let endpoint =
        Endpoint::new(Authority::generate(&name).unwrap().identity(&name, &[]).unwrap()).unwrap();
    let (router, stop) = (Router::new(), CancellationToken::new());
    let me = Peer { name, address: endpoint.listen("127.0.0.1:0", router.clone()).await.unwrap() };
    let mark = dir.path().join("mark");
    let catalog = Catalog::connect(endpoint, vec![me.clone()]);
    let keeper = crate::Keeper { me, dir: dir.path().into(), mark, has_role: true };
    tokio::spawn(keeper.run(catalog.clone(), router, stop));

    let node = tokio::time::timeout(Duration::from_secs(60), catalog.get::<Node>("east-1")).await;
    assert_eq!(node.unwrap().unwrap().unwrap().weight, 7);
    assert_eq!(catalog.list::<Restored>("").await, Ok(Vec::new()));
}

#[test]
fn a_file_reads_the_same_at_each_step_from_one_format_to_the_next() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("catalog.redb"), zstd::decode_all(DATABASE).unwrap()).unwrap();
    let open = || folder::open_briefly(dir.path()).unwrap();
    let first = open().1;
    let last = first.log.last().unwrap().clone();
    let steps = [
        vec![Update::Vote(first.vote.unwrap())],
        vec![Update::TruncateFrom(last.log_id.index), Update::Append(vec![last])],
        vec![Update::Checkpoint(first.image.head.clone(), Vec::new())],
    ];
    for updates in steps {
        disk::write(&open().0, updates).unwrap();
        let [now, first] = [&open().1, &first].map(|it| format!("{:?}", (&it.log, &it.image)));
        assert_eq!(now, first);
    }
}
