//! What this release stores and hands out, which later ones must still understand.

use api::wire::{Outcome, Receipt};
use api::{Access, Credential, Role, Token};
use format::{Fingerprint, PageRef};

#[test]
fn a_stored_credential_is_found_by_its_token_and_read() {
    assert_eq!(
        Token::from_secret("fs1_golden".into()).key,
        "8cdc815beef99bfd8bd734626781522619ccb23e4a1f325452749a412b852bed"
    );
    let stored = r#"{"name":"ci","role":"read-only","project":"acme","expires":"2027-02-01T00:00:00Z","revoked":false}"#;
    let credential: Credential = serde_json::from_str(stored).unwrap();
    assert_eq!((credential.role, credential.project.as_deref()), (Role::ReadOnly, Some("acme")));
    assert!(credential.works_at("2027-01-31T23:59:59Z".parse().unwrap()));
    assert!(!credential.works_at("2027-02-01T00:00:00Z".parse().unwrap()));
}

#[test]
fn a_join_token_is_read_whole_or_not_at_all() {
    let text = "fsjoin1.eyJzaXRlIjoiZWFzdCIsInVybHMiOlsiaHR0cHM6Ly9hOjEiXSwiY2FfcGVtIjoiUEVNIiwidG9rZW4iOiJ0In0";
    let access: Access = format!(" {text}\r\n").parse().unwrap();
    assert_eq!((&*access.site, &*access.urls[0], &*access.token), ("east", "https://a:1", "t"));
    assert_eq!(access.to_string(), text);
    assert!((0..text.len()).all(|length| text[..length].parse::<Access>().is_err()));
}

#[test]
fn span_outcomes_keep_their_bytes() {
    let page = PageRef { page: Fingerprint::from_bytes([1; 32]), blocks: 300 };
    let replies =
        vec![Outcome::Stored(Receipt { page, level: 0, mac: [2; 16] }), Outcome::Needs(vec![5])];
    let expected = [&[2, 0][..], &[1; 32], &[0xac, 2, 0], &[2; 16], &[1, 1, 5]].concat();
    assert_eq!(postcard::to_stdvec(&replies).unwrap(), expected);
}
