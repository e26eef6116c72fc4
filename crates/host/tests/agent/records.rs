//! Later releases must read what this one stored.

use host::{Assignment, Mode};

#[test]
fn a_first_release_assignment_opens() {
    let stored = include_str!("assignment.v1.json");
    let vm: Assignment = serde_json::from_str(stored).unwrap();
    assert_eq!(vm.mode, Mode::Qemu { network: true });
    assert_eq!(
        (vm.spec.cpus, vm.spec.nics[0].bridge.as_str(), vm.spec.blobs().count()),
        (2, "br0", 2)
    );
    assert_eq!(
        serde_json::to_value(&vm).unwrap(),
        serde_json::from_str::<serde_json::Value>(stored).unwrap()
    );
}
