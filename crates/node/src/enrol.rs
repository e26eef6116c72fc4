//! Joining a site: the new node's side, and the site's.

use api::{Access, Code, Problem};
pub(crate) use catalog::Enrolment;
use catalog::{Catalog, CatalogError, Node, Role, Txn, keepers, keys};
use format::Name;
use rpc::{Holder, KeyId, NodeKey, Peer};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::admission::{Reference, References, Roll, admit_command};
use crate::certificate::SiteAuthority;
use crate::revoke::{self, Revoked};
use crate::{Folder, Options, Settings, data};

/// A joining node that is told this makes a new key by itself, unless its release is too old to.
const KEY_REVOKED: &str =
    "this node's key was revoked when it was removed; delete key.pem in its folder and join again";

/// Only a restored backup binds a name to a key that has been revoked.
pub(crate) async fn is_revoked(
    tx: &Txn,
    enrolment: Option<&Enrolment>,
) -> Result<bool, CatalogError> {
    match enrolment.map(|enrolment| KeyId::of_pem(&enrolment.public_pem)) {
        Some(Ok(key)) => Revoked::includes(tx, &key).await,
        _ => Ok(false),
    }
}

#[derive(Serialize, Deserialize)]
struct Request {
    node: Node,
    public_pem: String,
}

#[derive(Serialize, Deserialize)]
struct Welcome {
    cert_pem: String,
    seeds: Vec<Peer>,
    roll: Roll,
    references: References,
    /// Whether the node's record in the catalog is new or different.
    changed: bool,
}

pub struct Joined {
    pub settings: Settings,
    /// False if the node was a member with these options already.
    pub changed: bool,
}

/// Enrols a node and writes its folder. Repeating it applies changed options and nothing else.
pub async fn join(access: &Access, options: Options) -> anyhow::Result<Joined> {
    let client = access.client()?;
    join_by(access, options, async |request| client.enrol(&request).await).await
}

/// As [`join`], with `enrol` to carry the request to the site's API.
pub async fn join_by(
    access: &Access,
    options: Options,
    enrol: impl AsyncFn(Value) -> Result<Value, api::ClientError>,
) -> anyhow::Result<Joined> {
    let folder = Folder::new(&options.dir);
    let earlier = folder.settings()?;
    let (settings, node) = options.resolve(access.site.parse()?, earlier.as_ref())?;
    data::check(&settings, &access.ca_pem)?;
    let request = |key: NodeKey| {
        serde_json::to_value(Request { node: node.clone(), public_pem: key.public_pem })
    };
    let welcome = match enrol(request(folder.key()?)?).await {
        Err(error) if error.code() == Code::KeyRevoked => {
            enrol(request(folder.new_key()?)?).await?
        }
        welcome => welcome?,
    };
    let welcome: Welcome = serde_json::from_value(welcome)?;
    // Only now, so that a join that was refused can be tried under another name.
    data::claim(&settings, &access.ca_pem)?;
    folder.save_roll(&welcome.roll)?;
    folder.add_references(welcome.references)?;
    folder.save(&settings, &welcome.cert_pem, &access.ca_pem, &welcome.seeds)?;
    folder.save_place(&node)?;
    catalog::choose_epoch(folder.path(), welcome.roll.epoch)?;
    if settings.has(Role::Host) {
        let (data_dir, me) = (data::host_dir(&settings), folder.identity(&settings)?);
        if let Err(error) = host::inherit_guests(&settings.host, &data_dir, &me) {
            tracing::warn!(%error, "cannot look for the guests of an earlier node of this name");
        }
    }
    Ok(Joined { changed: welcome.changed || earlier.as_ref() != Some(&settings), settings })
}

/// The site's side of [`join`].
pub(crate) async fn admit(
    folder: Folder,
    catalog: Catalog,
    request: Value,
) -> Result<Value, Problem> {
    let Request { node, public_pem } = serde_json::from_value(request)
        .map_err(|error| Code::Invalid.because(error.to_string()))?;
    let unavailable = |error: anyhow::Error| Code::Unavailable.because(format!("{error:#}"));
    let authority = SiteAuthority::load(&catalog).await.map_err(unavailable)?;
    let invalid = |error: rpc::CertificateError| Code::Invalid.because(error.to_string());
    let cert_pem = authority.issue_by(catalog.endpoint(), &node, &public_pem).map_err(invalid)?;
    let key = KeyId::of_pem(&public_pem).map_err(invalid)?;
    let voters = catalog.voters().borrow().clone();
    let join = |tx: Txn| async {
        if node.has(Role::Storage) {
            keepers::add(&tx, &node.name).await?;
        }
        let node = match tx.get::<Node>(&node.name).await? {
            Some(known) => until_next_start(node.clone(), known),
            None => node.clone(),
        };
        record(&catalog, tx, node, &public_pem, &key).await
    };
    let changed = catalog.transact(join).await?;
    if node.has(Role::Storage) && !keepers::hand_out(&catalog).await? {
        return Err(Code::Unavailable.because(
            "too few storage nodes could record the new one; start them or make room in their \
             --dir, and join again",
        ));
    }
    let mut seeds = catalog.voters().borrow().to_vec();
    seeds.extend(catalog.members().borrow().with_role(Role::Catalog).flat_map(Node::whereabouts));
    // A lone voter waits at its start for any other node that it has saved, in case its disk is old.
    if matches!(&voters[..], [only] if only.name == node.name) {
        seeds.retain(|seed| seed.name == node.name);
    }
    seeds.sort();
    seeds.dedup();
    // Without the revoked keys, since the node has yet to hear which they are.
    let keys = catalog.transact(keys::enrolled).await?;
    let roll = Roll { keys, ..catalog.transact(Roll::in_catalog).await? };
    let joiner = Holder { name: node.name, key, authority: None };
    let own = rpc::joined(rpc::spawn_blocking(move || folder.references())).await;
    let mut references = own.unwrap_or_default();
    references
        .add(Reference::new(&catalog.endpoint().identity().key_pem, &joiner).into_iter().collect());
    Ok(serde_json::json!(Welcome { cert_pem, seeds, roll, references, changed }))
}

/// The node may be running as it was, so its new addresses and roles wait for its next start.
fn until_next_start(mut node: Node, known: Node) -> Node {
    node.roles.retain(|role| known.has(*role));
    (node.wan_address, node.api_address) = (known.wan_address, known.api_address);
    node.fitness = known.fitness;
    if node.address != known.address {
        node.next_address = Some(std::mem::replace(&mut node.address, known.address));
    }
    node
}

async fn require_may_enrol(tx: &Txn, name: &Name, key: &KeyId) -> Result<(), Problem> {
    // Or the removal of either name would shut both nodes out.
    let holder = keys::enrolled(tx.clone()).await?.iter().find(|(_, known)| known == key);
    if let Some((other, _)) = holder {
        return Err(Code::KeyRevoked.because(format!(
            "node {other} has this node's key; delete key.pem in this one's folder and join again"
        )));
    }
    // A node can write any record, so a token that could make one could end any lock.
    if flock::Pledge::any_binds(tx).await? {
        return Err(Code::Forbidden.because(format!(
            "the site has locks, so a token alone adds no node; run `{}` on one of its nodes, and join again",
            admit_command(name, key)
        )));
    }
    Ok(())
}

fn name_is_taken(name: &format::Name) -> Problem {
    Code::Conflict.because(format!(
        "another machine is node {name}; choose another --name, or `node remove` it"
    ))
}

/// Returns false if the catalog has the node as it is.
async fn record(
    catalog: &Catalog,
    tx: Txn,
    mut node: Node,
    public_pem: &str,
    key: &KeyId,
) -> Result<bool, Problem> {
    let name = &node.name;
    let (known, enrolment) = tokio::try_join!(tx.get::<Node>(name), tx.get::<Enrolment>(name))?;
    let is_same = enrolment.as_ref().is_some_and(|old| old.public_pem == public_pem);
    if known.is_none() {
        revoke::require_no_seat(catalog, name).await?;
    }
    // A restore would revoke the key of a node that is leaving.
    let is_leaving = is_same && known.is_none();
    if is_leaving || Revoked::includes(&tx, key).await? {
        return Err(Code::KeyRevoked.because(KEY_REVOKED));
    }
    let is_unlisted = known.is_none() && enrolment.is_none();
    if !is_same {
        flock::ForgottenSite::note_new_machine(&tx, name).await?;
    }
    if let Some(known) = known {
        if !is_same && !is_revoked(&tx, enrolment.as_ref()).await? {
            return Err(name_is_taken(name));
        }
        if !known.roles.is_subset(&node.roles) {
            return Err(Code::Conflict.because(format!(
                "node {name} cannot drop a role; drain and remove it, then join it again"
            )));
        }
        node.state = known.state;
        if is_same && node == known {
            return Ok(false);
        }
    } else if let Some(old) = enrolment.filter(|_| !is_same) {
        revoke::end(&tx, name, &old);
    }
    if !keys::is_enrolled(&tx, name, key).await? {
        // A node that is newer than a restored backup has only its key and addresses here.
        for other in keys::KnownKey::of(&tx, name).await? {
            if is_unlisted
                && !other.addresses.is_empty()
                && !Revoked::includes(&tx, &other.key).await?
            {
                return Err(name_is_taken(name));
            }
        }
        require_may_enrol(&tx, name, key).await?;
    }
    flock::Subject::node(name).note_change(&tx, None);
    tx.put(name, &node);
    tx.put(name, &Enrolment { public_pem: public_pem.to_owned() });
    Ok(true)
}
