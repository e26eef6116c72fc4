//! Makes a domain's XML of the operator's template, and reads that of a running domain.

use anyhow::{Context, ensure};
use host::storage::{Bypass, is_storage_class};
use roxmltree::{Document, Node};

use super::xml::{Edits, child, children, escape};

const QEMU: &str = "http://libvirt.org/schemas/domain/qemu/1.0";
const MONITOR: &str = "socket,id=flockshift,server=on,wait=off,path=";

/// What a launch adds to its VM's template.
#[derive(Default)]
pub struct Additions {
    pub name: String,
    /// As XML.
    pub disks: String,
    pub qemu_arguments: Vec<String>,
    pub generation_id: Option<String>,
    pub machine: Option<String>,
    /// The XML of each of libvirt's networks, or `None` if it can filter no card.
    pub networks: Option<Vec<String>>,
}

impl Additions {
    pub fn apply_to(&self, template: &str) -> anyhow::Result<String> {
        let text = without_comments(template)?
            .replace("@NAME@", &escape(&self.name))
            .replace("@DISKS@", "");
        let document = Document::parse(&text)?;
        let (domain, mut edits) = (document.root_element(), Edits::of(&text));
        ensure!(domain.has_tag_name("domain"), "its outermost element is not <domain>");
        let devices = child(domain, "devices").context("it has no <devices>")?;
        edits.append(devices, &self.disks);
        if let Some(networks) = &self.networks {
            let networks: Vec<_> =
                networks.iter().map(|xml| Document::parse(xml)).collect::<Result<_, _>>()?;
            for card in children(devices, "interface").filter(|it| needs_filter(*it, &networks)) {
                edits.append(card, "<filterref filter='no-mac-spoofing'/>");
            }
        }
        if let Some(machine) = &self.machine {
            let kind = child(domain, "os").and_then(|os| child(os, "type"));
            edits.set_attribute(kind.context("its <os> has no <type>")?, "machine", machine);
        }
        let mut added = String::new();
        if let Some(id) = &self.generation_id {
            children(domain, "genid").for_each(|own| edits.replace(own.range(), ""));
            added += &format!("<genid>{}</genid>", escape(id));
        }
        let argument = |value: &String| format!("<arg xmlns='{QEMU}' value='{}'/>", escape(value));
        let arguments = String::from_iter(self.qemu_arguments.iter().map(argument));
        // libvirt takes only one such element.
        match command_line(domain) {
            _ if arguments.is_empty() => {}
            Some(own) => edits.append(own, &arguments),
            None => added += &format!("<commandline xmlns='{QEMU}'>{arguments}</commandline>"),
        }
        edits.append(domain, &added);
        Ok(edits.apply())
    }
}

/// A name with two dashes would spoil a comment that has `@NAME@` in it.
fn without_comments(text: &str) -> anyhow::Result<String> {
    let (document, mut edits) = (Document::parse(text)?, Edits::of(text));
    document.descendants().filter(Node::is_comment).for_each(|it| edits.replace(it.range(), ""));
    Ok(edits.apply())
}

fn command_line<'a, 'b>(domain: Node<'a, 'b>) -> Option<Node<'a, 'b>> {
    domain.children().find(|it| it.has_tag_name((QEMU, "commandline")))
}

/// A card sends only from its own address, unless the template gives it another filter. libvirt can
/// filter only on a plain bridge.
fn needs_filter(card: Node, networks: &[Document]) -> bool {
    let source = |name| child(card, "source").and_then(|source| source.attribute(name));
    let is_named = |it: &Node| child(*it, "name").and_then(|name| name.text()) == source("network");
    let is_plain_bridge = |network: Node| {
        let is_cards = |group: &Node| match source("portgroup") {
            None => group.attribute("default") == Some("yes"),
            named => group.attribute("name") == named,
        };
        let mut settings = children(network, "portgroup").filter(is_cards).chain([network]);
        child(network, "bridge").is_some() && settings.all(|it| child(it, "virtualport").is_none())
    };
    let can_be_filtered = match card.attribute("type") {
        Some("bridge" | "ethernet") => true,
        Some("network") => {
            networks.iter().map(Document::root_element).find(is_named).is_none_or(is_plain_bridge)
        }
        _ => false,
    };
    can_be_filtered && ["filterref", "virtualport"].iter().all(|name| child(card, name).is_none())
}

/// The value of a `-chardev` that listens at `path`, by which [`monitor`] knows the domain.
pub fn listener(path: &str) -> String {
    format!("{MONITOR}{}", option_value(path))
}

pub fn option_value(text: &str) -> String {
    text.replace(',', ",,")
}

/// The path of the domain's [`listener`], if it has one.
pub fn monitor(xml: &str) -> anyhow::Result<Option<String>> {
    let document = Document::parse(xml)?;
    let mut arguments =
        command_line(document.root_element()).into_iter().flat_map(|it| it.children());
    let path = arguments.find_map(|it| it.attribute("value")?.strip_prefix(MONITOR));
    Ok(path.map(|path| path.replace(",,", ",")))
}

/// The writable disks whose writes go to none of the `sockets`, each with where they go.
pub fn foreign_disks(xml: &str, sockets: &[String]) -> anyhow::Result<Vec<(String, String)>> {
    let document = Document::parse(xml)?;
    let disks = children(document.root_element(), "devices").flat_map(|it| children(it, "disk"));
    let foreign = disks.filter(|disk| child(*disk, "readonly").is_none()).filter_map(|disk| {
        let (device, source) = (child(disk, "target")?.attribute("dev")?, child(disk, "source")?);
        let socket = child(source, "host").and_then(|host| host.attribute("socket"));
        let named = ["file", "dev", "volume", "name"].iter().find_map(|it| source.attribute(*it));
        let place = match socket {
            _ if child(disk, "transient").is_some() => "a transient overlay",
            Some(socket) if sockets.iter().any(|own| own == socket) => return None,
            _ => socket.or(named).unwrap_or("another place"),
        };
        Some((device.into(), place.into()))
    });
    let devices = children(document.root_element(), "devices").flat_map(|it| it.children());
    Ok(foreign.chain(devices.filter_map(other_storage)).collect())
}

/// A device that is no `<disk>`, and to which the guest may write data. The kinds are those that [`host::storage`] finds in a QEMU.
fn other_storage(device: Node) -> Option<(String, String)> {
    let is_read_only = child(device, "readonly").is_some()
        || child(device, "target").and_then(|it| child(it, "readonly")).is_some();
    let kind = device.attribute("model").filter(|_| device.has_tag_name("memory"));
    let bypass = match (device.tag_name().name(), kind.or(device.attribute("type"))) {
        _ if is_read_only => return None,
        ("filesystem", _) => Bypass::SharedFolder,
        ("memory", Some("nvdimm" | "virtio-pmem")) => Bypass::MappedFile,
        ("hostdev", Some("usb")) => Bypass::UsbDevice,
        ("hostdev", Some("pci")) if pci_class(device).is_some_and(|it| !is_storage_class(it)) => {
            return None;
        }
        ("hostdev", Some("mdev")) if device.attribute("model") != Some("vfio-ccw") => return None,
        ("hostdev", Some("pci")) => Bypass::PciDevice,
        ("hostdev", _) => Bypass::Commands,
        _ => return None,
    };
    let alias = child(device, "alias").and_then(|it| it.attribute("name"));
    Some((alias.unwrap_or(device.tag_name().name()).into(), bypass.what().into()))
}

/// Of the host's device that a `<hostdev>` passes through.
fn pci_class(device: Node) -> Option<u64> {
    let hex = |text: &str| u64::from_str_radix(text.trim().strip_prefix("0x")?, 16).ok();
    let address = child(child(device, "source")?, "address")?;
    let [domain, bus, slot, function] =
        ["domain", "bus", "slot", "function"].map(|it| address.attribute(it).and_then(hex));
    let name = format!("{:04x}:{:02x}:{:02x}.{:x}", domain?, bus?, slot?, function?);
    Some(hex(&std::fs::read_to_string(format!("/sys/bus/pci/devices/{name}/class")).ok()?)? >> 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn domain(inside: &str) -> String {
        format!("<domain xmlns:q='{QEMU}'><name>@NAME@</name>{inside}</domain>")
    }

    #[test]
    fn arguments_join_the_templates_own_however_it_writes_them() {
        let path = "/run/a,b 'c'/qmp";
        let additions = Additions { qemu_arguments: vec![listener(path)], ..Additions::default() };
        for own in [
            "",
            "<q:commandline/>",
            "<q:commandline\n><q:arg value='-S'/></q:commandline >",
            "<!-- <q:commandline></q:commandline> --><description><![CDATA[</domain>]]></description>",
        ] {
            let xml = additions.apply_to(&domain(&format!("<devices/>{own}"))).unwrap();
            assert_eq!(monitor(&xml).unwrap().as_deref(), Some(path), "{xml}");
            let document = Document::parse(&xml).unwrap();
            assert_eq!(
                document.descendants().filter(|it| it.has_tag_name("commandline")).count(),
                1
            );
        }
    }

    #[test]
    fn a_launch_sets_the_name_the_disks_the_generation_and_the_machine() {
        let additions = Additions {
            name: "p:a--b:v".into(),
            disks: "<disk/>".into(),
            generation_id: Some("new".into()),
            machine: Some("m".into()),
            ..Additions::default()
        };
        for (kind, set) in [("", " machine='m'"), (" machine = \"q35\"", "  machine='m'")] {
            let os = format!("<os><type{kind}>hvm</type></os>");
            let own = format!("<!-- @NAME@ -->{os}<genid>\nold</genid><devices>@DISKS@</devices>");
            let os = format!("<os><type{set}>hvm</type></os>");
            let made = domain(&format!("{os}<devices><disk/></devices><genid>new</genid>"));
            assert_eq!(
                additions.apply_to(&domain(&own)).unwrap(),
                made.replace("@NAME@", "p:a--b:v")
            );
        }
        assert!(additions.apply_to(&domain("<devices>")).is_err());
    }

    #[test]
    fn each_card_on_a_plain_bridge_gets_a_filter_unless_it_has_one() {
        let networks = [
            "<network><name>nat</name><bridge/><portgroup name='ovs'><virtualport/></portgroup></network>",
            "<network><name>switch</name><bridge/><virtualport/></network>",
            "<network><name>direct</name></network>",
        ];
        let additions =
            Additions { networks: Some(networks.map(String::from).into()), ..Additions::default() };
        for (kind, inside, gets_one) in [
            ("bridge", "", true),
            ("bridge", "<!-- <filterref filter='x'/><virtualport/> -->", true),
            ("bridge", "<filterref filter='x'/>", false),
            ("bridge", "<virtualport/>", false),
            ("user", "", false),
            ("network", "<source network='nat'/>", true),
            ("network", "<source network='unlisted'/>", true),
            ("network", "<source network='nat' portgroup='ovs'/>", false),
            ("network", "<source network='switch'/>", false),
            ("network", "<source network='direct'/>", false),
        ] {
            let card =
                format!("<devices><interface\ntype = \"{kind}\">{inside}</interface></devices>");
            let xml = additions.apply_to(&domain(&card)).unwrap();
            assert_eq!(xml.contains("no-mac-spoofing'/></interface>"), gets_one, "{xml}");
        }
    }

    #[test]
    fn a_writable_disk_is_foreign_unless_its_top_is_an_own_socket() {
        let own = "<source protocol='nbd' name='d'><host socket='/own'/></source>";
        let found = |inside: &str| {
            let xml =
                domain(&format!("<devices><disk>{inside}<target dev='vdb'/></disk></devices>"));
            foreign_disks(&xml, &["/own".into()]).unwrap().pop().map(|(_, place)| place)
        };
        for harmless in [own, "", "<source file='/iso'/><readonly/>"] {
            assert_eq!(found(harmless), None);
        }
        let overlay = format!("<source file='/top'/><backingStore>{own}</backingStore>");
        assert_eq!(found(&overlay).unwrap(), "/top");
        assert_eq!(found(&own.replace("own", "other")).unwrap(), "/other");
        assert!(found(&format!("{own}<transient/>")).is_some());
    }

    #[test]
    fn storage_that_is_no_disk_is_foreign_unless_it_is_read_only() {
        for (device, is_foreign) in [
            ("<filesystem type='mount'/>", true),
            ("<filesystem type='mount'><readonly/></filesystem>", false),
            ("<memory model='nvdimm'/>", true),
            ("<memory model='dimm'/>", false),
            ("<hostdev type='scsi'/>", true),
            ("<hostdev type='pci'/>", true),
            ("<interface type='hostdev'/>", false),
        ] {
            let found = foreign_disks(&domain(&format!("<devices>{device}</devices>")), &[]);
            assert_eq!(found.unwrap().len(), usize::from(is_foreign), "{device}");
        }
    }
}
