//! Records and messages as the first release wrote them. Later releases must still read them.

use serde::de::DeserializeOwned;

use super::*;
use crate::wire::{Ask, Question, Version};
use crate::{Generation, HoldRecord, Layout, Pin};

fn read<R: DeserializeOwned>(json: &str) -> R {
    serde_json::from_str(json).unwrap()
}

#[test]
fn first_release_records_open() {
    assert_eq!(read::<Generation>(r#"{"g":7}"#).g, 7);
    let hold: HoldRecord =
        read(r#"{"floor":6,"purpose":"transfer","opened_at":"2027-01-05T12:00:00Z"}"#);
    assert!(hold.floor == 6 && !hold.expires());
    let pin: Pin = read(r#"{"roots":[{"size":513,"top":null}],"covered_by":"job-1"}"#);
    assert_eq!((pin.roots[0].size, pin.covered_by.as_deref()), (513, Some("job-1")));
}

#[test]
fn first_release_layout_opens() {
    // Eight characters of base64 are one row: members 0, 1, none, and then members 2, 0, 1.
    let member = |name| format!(r#"{{"name":"{name}","rack":"r1","weight":4}}"#);
    let (members, owners, next) =
        (["a", "b", "c"].map(member).join(","), "AAABAP//".repeat(4096), "AgAAAAEA".repeat(4096));
    let json =
        format!(r#"{{"version":9,"members":[{members}],"owners":"{owners}","next":"{next}"}}"#);
    let layout: Layout = read(&json);
    assert_eq!(
        Vec::from_iter(layout.holders(Partition::of_prefix(u64::MAX)).map(|name| name.as_str())),
        ["a", "b", "c"]
    );
    assert_eq!(layout.owners(Partition::of_prefix(0)).len(), 2);
    assert_eq!(serde_json::to_string(&layout).unwrap(), json);
    assert_eq!(Partition::of_prefix(0x0123 << 48).range(), 0x0120 << 48..=(0x0130 << 48) - 1);
}

#[test]
fn the_data_path_message_keeps_its_bytes() {
    let questions = vec![(Fingerprint::from_bytes([7; 32]), Question::Seal(5))];
    let ask = Ask {
        version: Version { layout: 2, epoch: 3 },
        urgent: true,
        questions,
        rounds: vec![Some(6)],
        copied: vec![8],
    };
    assert_eq!(
        postcard::to_stdvec(&ask).unwrap(),
        [&[2, 3, 1, 1][..], &[7; 32], &[4, 5, 1, 1, 6, 1, 8]].concat()
    );
}
