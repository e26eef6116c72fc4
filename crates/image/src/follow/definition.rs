//! Whether libvirt would start a running domain again as it is.
//!
//! A cutover reads the last changes through a second QEMU, and runs that if it fails. libvirt makes it from the
//! domain's stored definition, which lacks what was plugged in for this run alone.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use roxmltree::{Document, Node};

use super::drives::Drive;
use super::monitor::Domain;

const DISK_PARTS: [(&str, &[&str]); 3] = [
    ("target", &["dev", "bus"]),
    ("source", &["file", "dev", "dir", "pool", "volume", "protocol", "name"]),
    ("driver", &["iothread"]),
];

pub async fn require_restartable(domain: &Domain, followed: &[Drive]) -> io::Result<()> {
    if !domain.info().await?.is_persistent {
        return Err(io::Error::other(
            "libvirt would forget its domain, which could then not be started again; \
             define it, or give --force",
        ));
    }
    let (running, stored) = (domain.run("dumpxml", &[]), domain.run("dumpxml", &["--inactive"]));
    let (running, stored) = tokio::try_join!(running, stored)?;
    let files = Vec::from_iter(followed.iter().map(|drive| drive.file.as_str()));
    let parse = |text| Document::parse(text).map_err(io::Error::other);
    obstacle(&parse(&running)?, &parse(&stored)?, &files)
        .map_or(Ok(()), |why| Err(io::Error::other(why)))
}

fn obstacle(running: &Document, stored: &Document, followed: &[&str]) -> Option<String> {
    if let Some(disk) = devices(running).find(|it| child(*it, "transient").is_some()) {
        return Some(format!(
            "libvirt would delete what it has written to its transient {}; give --force",
            describe(disk)?
        ));
    }
    let described = |domain| {
        let lasting = devices(domain).filter(|device| !may_come_and_go(*device, followed));
        BTreeSet::from_iter(lasting.filter_map(describe))
    };
    let (mut now, mut next) = (described(running), described(stored));
    // A stored definition may leave their place to libvirt.
    if let (Some(running), Some(stored)) = (variables(running), variables(stored)) {
        now.insert(running);
        next.insert(stored);
    }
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
    // Only a running domain lists the files below its images.
    let disks = devices(running).filter(|it| it.has_tag_name("disk"));
    let layers = disks.flat_map(|disk| disk.descendants());
    let below = layers.filter(|it| it.has_tag_name("backingStore") || it.has_tag_name("dataStore"));
    let below = below.filter_map(|layer| file_of(child(layer, "source")?));
    let file = needed_files(stored).chain(below).find(|file| is_gone(file))?;
    Some(format!("libvirt could not start it again without {file}; put that back, or give --force"))
}

/// A medium that is no disk of the flock and takes no writes, or a disk that libvirt leaves out since it is gone.
fn may_come_and_go(device: Node, followed: &[&str]) -> bool {
    let source = child(device, "source");
    let file = source.and_then(file_of);
    let is_removable = matches!(device.attribute("device"), Some("cdrom" | "floppy"));
    let is_empty =
        source.is_none_or(|it| DISK_PARTS[1].1.iter().all(|key| !it.has_attribute(*key)));
    let is_dropped = source.is_some_and(is_optional) && file.is_some_and(is_gone);
    let keeps_nothing = is_removable && (is_empty || child(device, "readonly").is_some());
    (keeps_nothing || is_dropped) && file.is_none_or(|file| !followed.contains(&file))
}

fn file_of<'a>(source: Node<'a, 'a>) -> Option<&'a str> {
    source.attribute("file").or(source.attribute("dev"))
}

fn is_optional(source: Node) -> bool {
    source.attribute("startupPolicy") == Some("optional")
}

fn is_gone(file: &str) -> bool {
    Path::new(file).try_exists().is_ok_and(|exists| !exists)
}

fn variables(domain: &Document) -> Option<String> {
    let file = section(domain, "os").find(|it| it.has_tag_name("nvram"))?.text()?.trim();
    (!file.is_empty()).then(|| format!("firmware variables {file}"))
}

fn child<'a>(parent: Node<'a, 'a>, name: &str) -> Option<Node<'a, 'a>> {
    parent.children().find(|it| it.has_tag_name(name))
}

fn section<'a>(domain: &'a Document, name: &str) -> impl Iterator<Item = Node<'a, 'a>> {
    child(domain.root_element(), name).into_iter().flat_map(|it| it.children())
}

/// With the firmware and the kernel.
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
        _ => None,
    }
}

fn needed_files<'a>(domain: &'a Document) -> impl Iterator<Item = &'a str> {
    devices(domain).filter_map(|device| match device.tag_name().name() {
        "disk" => child(device, "source").filter(|it| !is_optional(*it)).and_then(file_of),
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
        obstacle(&running, &stored, &["/dev/full"]).unwrap_or_default()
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

    #[test]
    fn a_medium_counts_only_if_it_is_a_disk_of_the_flock() {
        let drive = |inside: &str| format!("<disk device='cdrom'>{inside}<readonly/></disk>");
        let (empty, holding) = (drive(""), |file| drive(&format!("<source file='{file}'/>")));
        assert_eq!(between(&empty, &drive("<driver type='raw'/>")), "");
        assert_eq!(between(&holding("/dev/null"), &empty), "");
        assert!(between(&holding("/dev/full"), &empty).contains("without disk (/dev/full"));
        assert!(between(&empty, &holding("/dev/no-such.iso")).contains("could not start"));
        let optional = "<disk><source file='/dev/no-such' startupPolicy='optional'/></disk>";
        assert_eq!(between("", optional), "");
    }
}
