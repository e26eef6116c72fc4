//! The two ways that a catalog comes into being: a new site, and a restore from a backup.
//!
//! A running node never founds one. If it did, a first node with an emptied disk would start a
//! second site under the same name.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, ensure};
use api::{Config, Credential, SiteConfig, Token};
use catalog::{Dump, Role};
use format::Name;
use rpc::Authority;

use crate::certificate::SiteAuthority;
use crate::enrol::Enrolment;
use crate::{Folder, Options, Settings, data, folder};

/// Founds a site on its first node, and adds an admin credential for it to the client
/// configuration at `config`. Returns false, having changed nothing, if that was done before.
pub fn init(site: Name, options: Options, config: &Path) -> anyhow::Result<bool> {
    let folder = Folder::new(&options.dir);
    let earlier = folder.settings()?;
    let (settings, node) = options.resolve(site, earlier.as_ref())?;
    if let Some(earlier) = earlier {
        ensure!(
            earlier == settings,
            "site {} was founded here with other options; use `node join` to change a node",
            settings.site
        );
        return Ok(false);
    }
    ensure!(
        settings.has(Role::Catalog) && settings.has(Role::Link),
        "a site's first node needs the catalog and link roles; add them to --roles"
    );
    data::check(&settings)?;

    let (key, token) = (folder.key()?, Token::generate());
    let authority = SiteAuthority(Authority::generate(&settings.site)?);
    let cert_pem = authority.issue(&node, &key.public_pem)?;
    let mut records = Dump::new();
    records.put(SiteAuthority::KEY, &authority);
    records.put(&node.name, &node);
    records.put(&node.name, &Enrolment { public_pem: key.public_pem });
    records.put(&token.key, &Credential::first_admin());

    let clients = with_site(config, &settings, token.secret)?;
    data::claim(&settings)?;
    catalog::bootstrap(&data::catalog_dir(&settings), settings.peer(), records)?;
    folder::write(&config.with_file_name(ca_file(&settings)), &authority.0.cert_pem)?;
    folder::write(config, &clients)?;
    folder.save(&settings, &cert_pem, &authority.0.cert_pem, &[settings.peer()])?;
    Ok(true)
}

fn ca_file(settings: &Settings) -> String {
    format!("{}-ca.pem", settings.site)
}

/// The text of the client configuration at `path`, if there is one, with the new site appended.
fn with_site(path: &Path, settings: &Settings, token: String) -> anyhow::Result<String> {
    let site = settings.site.to_string();
    ensure!(
        !path.exists() || !Config::load(Some(path))?.sites.contains_key(&site),
        "{} already has a credential for a site named {site}; remove it, or name another file",
        path.display()
    );
    let urls = settings.api_address.iter().map(|address| format!("https://{address}")).collect();
    let entry = SiteConfig { urls, ca: ca_file(settings).into(), token };
    let added = Config { sites: [(site, entry)].into(), ..Config::default() }.to_toml()?;
    let text = folder::read(path)?.map(|text| text + "\n").unwrap_or_default() + &added;
    toml::from_str::<Config>(&text)
        .with_context(|| format!("cannot add a site to {}; name another file", path.display()))?;
    Ok(text)
}

/// Makes a stopped catalog node the only voter of a catalog that holds a backup's records.
/// Returns how many there are.
pub fn restore(folder: &Folder, backup: &Path) -> anyhow::Result<usize> {
    let settings = folder.required_settings()?;
    let _stopped = folder.lock()?;
    ensure!(settings.has(Role::Catalog), "restore on a node that has the catalog role");
    let file = File::open(backup).with_context(|| format!("cannot read {}", backup.display()))?;
    let dump: Dump = serde_json::from_reader(BufReader::new(file))
        .with_context(|| format!("{} is not a catalog backup", backup.display()))?;
    let ca_pem = folder.identity(&settings)?.ca_pem;
    ensure!(
        dump.get::<SiteAuthority>(SiteAuthority::KEY)?.is_some_and(|ca| ca.0.cert_pem == ca_pem),
        "{} is a backup of another site",
        backup.display()
    );
    data::claim(&settings)?;
    let (records, ever_paired) = (dump.records(), Vec::from_iter(folder.ever_paired()?));
    catalog::restore(&data::catalog_dir(&settings), settings.peer(), dump, |dump, _| {
        disk::after_restore(dump)?;
        host::after_restore(dump)?;
        flock::after_restore(dump, &ever_paired)
    })?;
    folder.save_seeds(&[settings.peer()])?;
    Ok(records)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        options: Options,
    }

    #[test]
    fn a_new_site_leaves_the_rest_of_the_client_configuration_as_it_was() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("config.toml");
        let before =
            "# Ask Zoë for a new token.\n[sites.west]\nurls = []\nca = 'w.pem'\ntoken = 't'";
        std::fs::write(&path, before).unwrap();
        let [node, data] = ["node", "data"].map(|name| dir.path().join(name).display().to_string());
        let fixed = ["init", "--name=e1", "--address=127.0.0.1:7400", "--roles=catalog,link"];
        let line = Line::parse_from(fixed.into_iter().chain(["--dir", &node, "--data", &data]));
        assert!(init(Name::new("east").unwrap(), line.options, &path).unwrap());
        assert!(std::fs::read_to_string(&path).unwrap().starts_with(before));
        assert_eq!(
            Vec::from_iter(Config::load(Some(&path)).unwrap().sites.keys()),
            ["east", "west"]
        );
    }
}
