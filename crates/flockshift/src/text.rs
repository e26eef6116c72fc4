//! Results as people read them.

use flock::VmView;
use serde::Serialize;

pub const STILL_ARRIVING: &str =
    "Some of its data is still only at the other site, and is streaming in.\n";

/// An amount of data.
pub fn bytes(count: u64) -> String {
    bytesize::ByteSize(count).display().si().to_string()
}

/// A size that users set, in the units in which they give it.
pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().iec().to_string()
}

/// An enum's variant as JSON spells it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_value(value)
        .ok()
        .and_then(|json| json.as_str().map(Into::into))
        .unwrap_or_default()
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn table<const N: usize>(
    heads: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [heads.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [_; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}

pub fn vms(vms: &[VmView]) -> String {
    let rows = vms.iter().flat_map(|vm| {
        vm.disks.iter().map(|disk| {
            let (state, host) = (or_dash(vm.state.as_ref()), or_dash(vm.host.as_ref()));
            let state = state + if vm.ready == Some(false) { ", not ready" } else { "" };
            let uri = or_dash(disk.nbd_uri.as_ref());
            [vm.name.clone(), state, host, disk.name.clone(), size(disk.size), uri]
        })
    });
    let errors = vms.iter().filter_map(|vm| Some(format!("{}: {}\n", vm.name, vm.error.as_ref()?)));
    table(["VM", "STATE", "HOST", "DISK", "SIZE", "NBD URI"], rows) + &errors.collect::<String>()
}
