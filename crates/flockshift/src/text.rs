//! Results as people read them.

use flock::VmView;
use serde::Serialize;

pub const STILL_ARRIVING: &str =
    "Some of its data is still only at the other site, and is streaming in.\n";

/// `text` with a space for each character that a terminal would obey, apart from line ends and tabs. Projects
/// and guests have a say in much of what an admin reads.
pub fn inert(text: &str) -> String {
    text.replace(is_obeyed, " ")
}

/// The same document. JSON escapes only some of those characters by itself.
pub fn inert_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    json.chars().for_each(|it| match is_obeyed(it) {
        true => escaped += &format!("\\u{:04x}", u32::from(it)),
        false => escaped.push(it),
    });
    escaped
}

fn is_obeyed(character: char) -> bool {
    let reorders = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    reorders || (character.is_control() && !matches!(character, '\n' | '\t'))
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_that_a_terminal_obeys_is_printed() {
        let text = "a\u{1b}[2K\r\u{9b}\u{7f}\u{202e}\té\n";
        assert_eq!(inert(text), "a [2K    \té\n");
        let json = inert_json(&serde_json::json!(text).to_string());
        assert_eq!(inert(&json), json);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
