//! Rebuilding a lost catalog from a backup.
//!
//! Each part of the system edits the backup to allow for what may have happened since.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, ensure};
use api::{Credential, Token};
use catalog::{Dump, Role};
use jiff::Timestamp;
use serde::Serialize;

use crate::certificate::SiteAuthority;
use crate::{Folder, data};

#[derive(Debug, Serialize)]
pub struct Restoration {
    pub records: usize,
    /// Those that work again, as `NAME` or `PROJECT/NAME`.
    pub credentials: Vec<String>,
    /// A new admin's token, if all that the backup has were revoked since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// Makes a stopped catalog node the only voter of a catalog that holds a backup's records.
pub fn restore(folder: &Folder, backup: &Path) -> anyhow::Result<Restoration> {
    let settings = folder.required_settings()?;
    let _stopped = folder.lock()?;
    ensure!(settings.has(Role::Catalog), "restore on a node that has the catalog role");
    let file = File::open(backup).with_context(|| format!("cannot read {}", backup.display()))?;
    let mut dump: Dump = serde_json::from_reader(BufReader::new(file))
        .with_context(|| format!("{} is not a catalog backup", backup.display()))?;
    let ca_pem = folder.identity(&settings)?.ca_pem;
    ensure!(
        dump.get::<SiteAuthority>(SiteAuthority::KEY)?.is_some_and(|ca| ca.0.cert_pem == ca_pem),
        "{} is a backup of another site",
        backup.display()
    );
    data::claim(&settings, &ca_pem)?;
    let (records, ever_paired) = (dump.records(), Vec::from_iter(folder.ever_paired()?));
    let (credentials, token) = revoke_again(folder, &mut dump)?;
    catalog::restore(&data::catalog_dir(&settings), settings.peer(), dump, |dump, floor| {
        site::after_restore(dump, floor)?;
        flock::after_restore(dump, &settings.site, &ever_paired)?;
        disk::after_restore(dump)?;
        host::after_restore(dump)
    })?;
    folder.save_seeds(&[settings.peer()])?;
    Ok(Restoration { records, credentials, token })
}

/// Revokes what this node has seen revoked. Returns the credentials that are left, and a new
/// admin's token if the site would otherwise have none.
fn revoke_again(folder: &Folder, dump: &mut Dump) -> anyhow::Result<(Vec<String>, Option<String>)> {
    for (key, revoked) in folder.refused()?.records() {
        if revoked.adds_to(dump.get(key)?) {
            dump.put(key, &revoked);
        }
    }
    for key in folder.revoked_credentials()? {
        if let Some(credential) = dump.get::<Credential>(&key)? {
            dump.put(&key, &Credential { revoked: true, ..credential });
        }
    }
    let mut working = Vec::from_iter(dump.list::<Credential>()?.into_iter().map(|(_, one)| one));
    working.retain(|one| one.works_at(Timestamp::now()));
    let is_admin = |one: &Credential| {
        one.role == api::Role::Admin && one.project.is_none() && one.expires.is_none()
    };
    let token = (!working.iter().any(is_admin)).then(Token::generate);
    if let Some(token) = &token {
        let name = format!("restored-{}", &token.key[..8]);
        dump.put(&token.key, &Credential { name, ..Credential::first_admin() });
    }
    let name = |one: Credential| match one.project {
        Some(project) => format!("{project}/{}", one.name),
        None => one.name,
    };
    let mut names = Vec::from_iter(working.into_iter().map(name));
    names.sort();
    Ok((names, token.map(|token| token.secret)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_whose_admins_were_all_revoked_since_the_backup_gets_a_new_one() {
        let (dir, mut dump) = (tempfile::tempdir().unwrap(), Dump::new());
        let folder = Folder::new(dir.path());
        dump.put("old", &Credential::first_admin());
        assert_eq!(revoke_again(&folder, &mut dump).unwrap(), (vec!["admin".into()], None));

        folder.add_revoked_credentials(vec!["old".into()]).unwrap();
        let (left, token) = revoke_again(&folder, &mut dump).unwrap();
        assert!(left.is_empty() && dump.get::<Credential>("old").unwrap().unwrap().revoked);
        let new = dump.get::<Credential>(&Token::from_secret(token.unwrap()).key).unwrap();
        assert!(new.is_some_and(|new| new.works_at(Timestamp::now())));
    }
}
