//! Whether libvirt would start a running domain again as it is.
//!
//! A cutover reads the last changes through a second QEMU, and runs that if it fails. libvirt makes it from the
//! domain's stored definition, which lacks what was plugged in for this run alone.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use roxmltree::{Document, Node};

use super::monitor::Domain;

const DISK_PARTS: [(&str, &[&str]); 3] = [
    ("target", &["dev", "bus"]),
    ("source", &["file", "dev", "dir", "pool", "volume", "protocol", "name"]),
    ("driver", &["type", "iothread"]),
];

pub async fn require_restartable(domain: &Domain) -> io::Result<()> {
    if !domain.info().await?.is_persistent {
        return Err(io::Error::other(
            "libvirt would forget its domain, which could then not be started again; \
             define it, or give --force",
        ));
    }
    let (running, stored) = (domain.run("dumpxml", &[]), domain.run("dumpxml", &["--inactive"]));
    let (running, stored) = tokio::try_join!(running, stored)?;
    let parse = |text| Document::parse(text).map_err(io::Error::other);
    obstacle(&parse(&running)?, &parse(&stored)?).map_or(Ok(()), |why| Err(io::Error::other(why)))
}

fn obstacle(running: &Document, stored: &Document) -> Option<String> {
    if let Some(disk) = devices(running).find(|it| child(*it, "transient").is_some()) {
        return Some(format!(
            "libvirt would delete what it has written to its transient {}; give --force",
            describe(disk)?
        ));
    }
    let described = |domain| BTreeSet::from_iter(devices(domain).filter_map(describe));
    let (now, next) = (described(running), described(stored));
    let differences = (now.difference(&next).map(|it| format!("without {it}")))
        .chain(next.difference(&now).map(|it| format!("with {it}")));
    let differences = Vec::from_iter(differences);
    if !differences.is_empty() {
        return Some(format!(
            "libvirt would start it again {}; make its definition the same as the running domain, \
             or give --force",
            differences.join(", and ")
        ));
    }
    let is_gone = |file: &&str| Path::new(file).try_exists().is_ok_and(|exists| !exists);
    let file = needed_files(stored).find(is_gone)?;
    Some(format!("libvirt could not start it again without {file}; put that back, or give --force"))
}

fn child<'a>(parent: Node<'a, 'a>, name: &str) -> Option<Node<'a, 'a>> {
    parent.children().find(|it| it.has_tag_name(name))
}

fn section<'a>(domain: &'a Document, name: &str) -> impl Iterator<Item = Node<'a, 'a>> {
    child(domain.root_element(), name).into_iter().flat_map(|it| it.children())
}

/// With the firmware's variables.
fn devices<'a>(domain: &'a Document) -> impl Iterator<Item = Node<'a, 'a>> {
    section(domain, "devices").chain(section(domain, "os"))
}

/// Only what libvirt spells in the same way for a running domain and for a stored one.
fn describe(device: Node) -> Option<String> {
    let value = |part, key| child(device, part)?.attribute(key);
    match device.tag_name().name() {
        "disk" => {
            let values = (DISK_PARTS.iter())
                .flat_map(|(part, keys)| keys.iter().filter_map(|key| value(part, *key)));
            let flags = ["readonly", "shareable", "transient"].into_iter();
            let flags = flags.filter(|flag| child(device, flag).is_some());
            Some(format!("disk ({})", Vec::from_iter(values.chain(flags)).join(" ")))
        }
        "controller" => {
            Some(format!("a controller in I/O thread {}", value("driver", "iothread")?))
        }
        "interface" => Some(format!("network card {}", value("mac", "address")?)),
        "nvram" => Some(format!("firmware variables {}", device.text()?.trim())),
        _ => None,
    }
}

fn needed_files<'a>(domain: &'a Document) -> impl Iterator<Item = &'a str> {
    devices(domain).filter_map(|device| match device.tag_name().name() {
        "disk" => {
            let source = child(device, "source")?;
            let is_needed = source.attribute("startupPolicy").is_none_or(|it| it == "mandatory");
            source.attribute("file").or(source.attribute("dev")).filter(|_| is_needed)
        }
        "kernel" | "initrd" | "loader" => device.text(),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn between(running: &str, stored: &str) -> String {
        let [running, stored] =
            [running, stored].map(|it| format!("<domain><devices>{it}</devices></domain>"));
        let [running, stored] = [&running, &stored].map(|it| Document::parse(it).unwrap());
        obstacle(&running, &stored).unwrap_or_default()
    }

    #[test]
    fn each_difference_that_a_start_would_make_is_named() {
        let disk = |file: &str, more: &str| {
            format!("<disk><source file='{file}'/><target dev='vda'/>{more}</disk>")
        };
        let (plain, card) = (disk("/dev/null", ""), "<interface><mac address='a'/></interface>");
        assert_eq!(between(&disk("/dev/null", "<alias name='d'/><backingStore/>"), &plain), "");
        assert!(between(&plain, "").contains("again without disk (vda /dev/null);"));
        assert!(between("", &plain).contains("again with disk (vda /dev/null);"));
        assert!(between(&plain, &disk("/dev/zero", "")).contains(", and with disk"));
        assert!(between(card, "").contains("without network card a"));
        let (transient, gone) = (disk("/dev/null", "<transient/>"), disk("/dev/no-such.iso", ""));
        assert!(between(&transient, &transient).contains("would delete"));
        assert!(between(&gone, &gone).contains("without /dev/no-such.iso"));
    }
}
