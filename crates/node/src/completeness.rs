//! The operator's word that a blind restore knows of every node and site, and what can be checked of it.
//!
//! A restore is blind if the nodes that it does without could have let others join, or paired the site,
//! unknown to all that answer. Nothing in the site can then tell. The client configuration often can,
//! since it is kept elsewhere and names newer link nodes and partners.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::bail;
use api::{Config, ConfigError};
use catalog::{Dump, Known, Node, Taken};
use format::Name;
use link::PairedSite;

use crate::Settings;
use crate::address::https_hosts;
use crate::logs::listed;

/// What an operator says of a site whose surviving nodes may not know all of it.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Word {
    /// Your word that the site has no storage node or paired site but those that the refusal listed
    #[arg(long)]
    pub complete: bool,
    /// With --complete: storage nodes that the list lacks, and that you will join again
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',', requires = "complete")]
    pub newer: Vec<Name>,
    /// The client configurations that the word is checked against.
    #[arg(skip)]
    configs: Vec<Config>,
    #[arg(skip)]
    unreadable: Option<String>,
}

impl Word {
    /// Takes the client's configuration and the one that `site init` writes. A machine that has just
    /// been rebuilt may have neither.
    pub fn check_against(&mut self, client: Option<&Path>, written: &Path) {
        for config in [client, Some(written)].map(Config::load) {
            match config {
                Ok(config) => self.configs.push(config),
                Err(ConfigError::NoHome) => {}
                Err(ConfigError::Unreadable(path, _)) if !path.exists() => {}
                Err(error) => self.unreadable = Some(error.to_string()),
            }
        }
    }

    /// Fails unless the word was given, and no configuration has a link node that is not `known`.
    pub(crate) fn require(
        &self,
        me: &Settings,
        known: &Known,
        records: &Dump,
        ever_paired: &BTreeSet<Name>,
    ) -> anyhow::Result<()> {
        if let Some(cause) = &self.unreadable {
            bail!("nothing was changed, since the site's nodes cannot be checked: {cause}");
        }
        let nodes = Vec::from_iter(records.list::<Node>()?.into_iter().map(|(_, node)| node));
        let names = nodes.iter().map(|node| &node.name).chain(&known.keepers);
        let mut sites = BTreeSet::from_iter(known.sites.iter().cloned());
        sites.extend(records.list::<PairedSite>()?.into_iter().map(|(name, _)| name));
        sites.extend(ever_paired.iter().map(Name::to_string));
        let list = format!(
            "Known nodes: {}. Known paired sites: {}",
            joined(BTreeSet::from_iter(names).into_iter().map(Name::as_str)),
            joined(sites.iter().map(String::as_str)),
        );
        if let Some((file, urls)) = self.unknown_urls(me, known, &nodes) {
            bail!(
                "nothing was changed, since the site may have grown, and may still run. {list}. But {} \
                 lists {urls}, where none of those is. Run this command on that machine instead. If it \
                 is off, or is no node, take it out of `urls` and repeat this command with --complete",
                file.display()
            );
        }
        if self.complete {
            return Ok(());
        }
        let others = self.other_sites(&me.site).filter(|site| !sites.contains(site.as_str()));
        let checked = match &Vec::from_iter(others)[..] {
            _ if self.configs.is_empty() => {
                " Give --config your client configuration too, so that it is checked.".to_owned()
            }
            [] => String::new(),
            others => format!(
                " Your configuration also names {}, so flocks will wait for `site pair` or \
                 `promote --force`; leave out any that was never paired.",
                listed(others)
            ),
        };
        bail!(
            "nothing was changed, since {} may have added nodes or paired sites that no node which \
             answers knows of. {list}.{checked} If a storage node \
             is missing, run this command on it, or stop it and name it with --newer. Otherwise \
             repeat this command with --complete",
            listed(&known.unheard),
        )
    }

    /// With the configuration that lists them.
    fn unknown_urls(
        &self,
        me: &Settings,
        known: &Known,
        nodes: &[Node],
    ) -> Option<(&Path, String)> {
        // By host, since a roster has no node's API, and a node may have taken the link role since.
        let recorded = nodes.iter().flat_map(|node| {
            [Some(&node.address), node.next_address.as_ref(), node.api_address.as_ref()]
        });
        let addresses = recorded.chain([Some(&me.address), me.api_address.as_ref()]).flatten();
        let addresses = addresses.chain(known.peers.iter().map(|peer| &peer.address));
        let hosts = BTreeSet::from_iter(addresses.flat_map(|it| https_hosts(Some(it))));
        self.configs.iter().find_map(|config| {
            let urls = config.sites.get(me.site.as_str()).into_iter().flat_map(|it| &it.urls);
            let unknown = Vec::from_iter(urls.filter(|url| !hosts.contains(&host_of(url))));
            (!unknown.is_empty()).then(|| (config.path.as_path(), listed(unknown)))
        })
    }

    /// The sites that flocks must wait for, in case only the lost nodes knew of a pairing.
    pub(crate) fn possible_partners(&self, me: &Name, taken: &Taken) -> BTreeSet<Name> {
        self.other_sites(me).filter(|_| !taken.lost_witnesses.is_empty()).collect()
    }

    fn other_sites(&self, me: &Name) -> impl Iterator<Item = Name> {
        let names = BTreeSet::from_iter(self.configs.iter().flat_map(|it| it.sites.keys()));
        names.into_iter().filter_map(|name| Name::new(name).ok()).filter(move |name| name != me)
    }
}

/// All of them, since the operator must check the list.
fn joined<'a>(names: impl Iterator<Item = &'a str>) -> String {
    Some(Vec::from_iter(names).join(", ")).filter(|it| !it.is_empty()).unwrap_or("none".into())
}

fn host_of(url: &str) -> String {
    let parsed = url.parse::<axum::http::Uri>().ok();
    let host = parsed.as_ref().and_then(|it| it.host()).unwrap_or(url);
    host.trim_matches(['[', ']']).to_owned()
}
