//! Founding a site.
//!
//! A running node never does. If it did, a first node with an emptied disk would start a
//! second site under the same name.

use std::path::Path;

use anyhow::{Context, ensure};
use api::{Config, Credential, SiteConfig, Token};
use catalog::{Dump, Role};
use format::Name;
use rpc::{Authority, Endpoint};

use crate::admission::Roll;
use crate::backup::{Backup, Keys, new_key};
use crate::certificate::SiteAuthority;
use crate::enrol::Enrolment;
use crate::{Folder, Losses, Options, Restoration, Settings, data, folder, restore};

/// Founds a site on its first node, and adds an admin credential for it to the client
/// configuration at `config`. Returns false, having changed nothing, if that was done before.
pub fn init(site: Name, options: Options, config: &Path) -> anyhow::Result<bool> {
    let folder = Folder::new(&options.dir);
    let earlier = folder.settings()?;
    let (settings, node) = options.resolve(site, earlier.as_ref())?;
    if let Some(earlier) = earlier {
        ensure!(
            earlier == settings
                && folder.place()?.is_none_or(|place| place == (node.rack, node.weight)),
            "site {} was founded here with other options; use `node join` to change a node",
            settings.site
        );
        ensure!(
            has_site(config, &settings)?,
            "site {} was founded here before, and its admin credential is not in {}; name the file \
             that it was written to, or make another with `credential create`",
            settings.site,
            config.display()
        );
        return Ok(false);
    }
    require_first(&settings)?;
    let authority = SiteAuthority(Authority::generate(&settings.site)?);
    data::check(&settings, &authority.0.cert_pem)?;

    let (key, token) = (folder.key()?, Token::generate());
    let cert_pem = authority.issue(&node, &key.public_pem)?;
    let mut records = Dump::new();
    records.put(SiteAuthority::KEY, &authority);
    records.put(&node.name, &node);
    records.put(&node.name, &Enrolment { public_pem: key.public_pem });
    records.put(&token.key, &Credential::first_admin());

    let ca_file = &ca_file(config, &settings, &authority.0.cert_pem)?;
    let clients = with_site(config, &settings, ca_file, token.secret, new_key())?;
    require_writable(config, &settings)?;
    folder.save_roll(&Roll::in_records(&records)?)?;
    catalog::bootstrap(&data::catalog_dir(&settings), settings.peer(), records)?;
    // Only now, or a folder that holds an old catalog would get the new site's label.
    data::claim(&settings, &authority.0.cert_pem)?;
    folder.save_place(&node)?;
    folder::write(&config.with_file_name(ca_file), &authority.0.cert_pem)?;
    folder::write(config, &clients)?;
    folder.save(&settings, &cert_pem, &authority.0.cert_pem, &[settings.peer()])?;
    Ok(true)
}

/// As [`init`], for a site that has lost its catalog nodes' machines. It keeps its authority and the
/// backup's records, so its other nodes and their data still belong to it. A newer log in the data
/// folder takes the backup's place, unless the operator forces its loss.
pub async fn init_from_backup(
    site: Name,
    options: Options,
    config: &Path,
    (backup, keys): (&Path, &Keys),
    losses: &Losses,
) -> anyhow::Result<Restoration> {
    let folder = Folder::new(&options.dir);
    ensure!(folder.settings()?.is_none(), "this folder holds a node already; use `site restore`");
    let (settings, node) = options.resolve(site, None)?;
    require_first(&settings)?;
    let Backup { dump, authority, key } = keys.open(backup)?;
    let backup_key = key.unwrap_or_else(new_key);
    let ca_pem = &authority.0.cert_pem;
    ensure!(authority.0.is_of(&settings.site), "{} is a backup of another site", backup.display());
    // Refuses a configuration that cannot take the site, before there is a catalog.
    let ca_file = &ca_file(config, &settings, ca_pem)?;
    with_site(config, &settings, ca_file, Token::generate().secret, backup_key.clone())?;
    require_writable(config, &settings)?;
    let identity = authority.identify(&node, &folder, &dump)?;
    let (cert_pem, endpoint) = (identity.cert_pem.clone(), Endpoint::new(identity)?);
    data::check(&settings, ca_pem)?;
    let own_log = if losses.force { None } else { data::records_in(&settings.data_dir)? };
    let own_log = match own_log {
        Some(log) if crate::abandoned::follows(&log, &dump)? => Some(log),
        _ => None,
    };
    let (kept_log, dump) = (own_log.is_some(), own_log.unwrap_or(dump));
    let enrol = |dump: &mut Dump| restore::enrol(&folder, dump, node.clone());
    let listing = restore::Listing::Absent;
    let mut done =
        restore::pass_over_logs(&folder, &settings, &endpoint, dump, losses, listing, enrol)
            .await?;
    let token = done.token.take().context("the restore made no admin credential")?;
    folder.save_place(&node)?;
    folder::write(&config.with_file_name(ca_file), ca_pem)?;
    folder::write(config, &with_site(config, &settings, ca_file, token, backup_key)?)?;
    folder.save(&settings, &cert_pem, ca_pem, &[settings.peer()])?;
    Ok(Restoration { kept_log, ..done })
}

fn require_first(settings: &Settings) -> anyhow::Result<()> {
    ensure!(
        settings.has(Role::Catalog) && settings.has(Role::Link),
        "a site's first node needs the catalog and link roles; add them to --roles"
    );
    Ok(())
}

/// The admin credential is written once there is a catalog, which a repeat could not take up.
fn require_writable(config: &Path, settings: &Settings) -> anyhow::Result<()> {
    let is_folder = config.to_string_lossy().ends_with('/');
    ensure!(!is_folder, "{} is a folder; name a file for the configuration", config.display());
    let trial = config.with_file_name(format!(".{}-trial", settings.site));
    folder::write(&trial, "").with_context(|| format!("cannot write {}", config.display()))?;
    Ok(std::fs::remove_file(trial)?)
}

/// Another site of this name keeps its file, which other configurations may name.
fn ca_file(config: &Path, settings: &Settings, ca_pem: &str) -> anyhow::Result<String> {
    let (site, id) = (&settings.site, format::Fingerprint::of_data(ca_pem.as_bytes()).to_string());
    let usual = format!("{site}-ca.pem");
    let is_free = folder::read(&config.with_file_name(&usual))?.is_none_or(|pem| pem == ca_pem);
    Ok(if is_free { usual } else { format!("{site}-{}-ca.pem", &id[..8]) })
}

fn has_site(config: &Path, settings: &Settings) -> anyhow::Result<bool> {
    Ok(config.exists() && Config::load(Some(config))?.sites.contains_key(settings.site.as_str()))
}

/// The text of the client configuration at `path`, if there is one, with the new site appended.
fn with_site(
    path: &Path,
    settings: &Settings,
    ca_file: &str,
    token: String,
    backup_key: String,
) -> anyhow::Result<String> {
    let site = settings.site.to_string();
    ensure!(
        !has_site(path, settings)?,
        "{} already has a credential for a site named {site}; name a file in another folder, or remove it from this one and keep a copy for its backup_key",
        path.display()
    );
    let urls = settings.api_address.iter().map(|address| format!("https://{address}")).collect();
    let entry = SiteConfig { urls, ca: ca_file.into(), token, backup_key: Some(backup_key) };
    let added = Config { sites: [(site, entry)].into(), ..Config::default() }.to_toml()?;
    let text = folder::read(path)?.map(|text| text + "\n").unwrap_or_default() + &added;
    Config::parse(&text, path.into())
        .with_context(|| format!("cannot add a site to {}; name another file", path.display()))?;
    Ok(text)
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

    fn init_in(dir: &Path, config: &str, more: &[&str]) -> anyhow::Result<bool> {
        let [node, data] = ["node", "data"].map(|name| dir.join(name).display().to_string());
        let fixed = ["init", "--name=e1", "--address=127.0.0.1:7400", "--roles=catalog,link"];
        let line = Line::parse_from([&fixed, &["--dir", &node, "--data", &data], more].concat());
        init(Name::new("east").unwrap(), line.options, &dir.join(config))
    }

    #[test]
    fn a_repeat_that_asks_for_something_else_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        assert!(init_in(dir.path(), "a.toml", &["--rack=r1"]).unwrap());
        assert!(!init_in(dir.path(), "a.toml", &["--rack=r1"]).unwrap());
        assert!(init_in(dir.path(), "a.toml", &["--rack=r2"]).is_err());
        assert!(init_in(dir.path(), "a.toml", &["--rack=r1", "--weight=7"]).is_err());
        assert!(init_in(dir.path(), "b.toml", &["--rack=r1"]).is_err());
    }

    #[test]
    fn a_data_folder_serves_no_later_site_of_the_same_name() {
        let dir = tempfile::tempdir().unwrap();
        init_in(dir.path(), "a.toml", &[]).unwrap();
        std::fs::remove_dir_all(dir.path().join("node")).unwrap();
        std::fs::remove_dir_all(dir.path().join("data/catalog")).unwrap();
        let refusal = init_in(dir.path(), "b.toml", &[]).unwrap_err().to_string();
        assert!(refusal.contains("an earlier site"), "{refusal}");
    }
}
