//! A project neither holds up another nor learns what it stores.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lab::harness::PATIENCE;
use lab::wait::until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::user::{MIB, credential, first_disk, flock_of, noise, small_lab};

async fn dial(access: &api::Access, url: &str, sent: &str) -> Result<TlsStream<TcpStream>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(access.ca_pem.as_bytes())?)?;
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let socket = TcpStream::connect(url.trim_start_matches("https://")).await?;
    let name = socket.peer_addr()?.ip().into();
    let mut stream =
        tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, socket).await?;
    stream.write_all(sent.as_bytes()).await?;
    Ok(stream)
}

#[tokio::test]
async fn a_projects_endless_uploads_leave_room_for_another() -> Result<()> {
    let lab = small_lab().await?;
    let operator = |project| ["--role", "operator", "--project", project];
    let slow = credential(&lab, "slow", &operator("slow")).await?.1.access("east")?;
    let (other, _) = credential(&lab, "other", &operator("other")).await?;
    let mut uploads = Vec::new();
    for url in &slow.urls {
        for route in ["spans", "commit"].repeat(50) {
            let head = format!(
                "POST /v1/imports/none/{route} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {}\r\n\
                 Content-Length: 1000000\r\n\r\n",
                slow.token
            );
            uploads.push(dial(&slow, url, &head).await?);
        }
    }
    let trickle = async {
        loop {
            for upload in &mut uploads {
                upload.write_all(b"x").await?;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let bytes = noise(1, 8 * MIB);
    let round_trip = async {
        other.json(&["import", &flock_of(lab.dir(), "f", &bytes)?, "east"]).await?;
        first_disk(&other, lab.dir(), "east:f").await
    };
    tokio::select! {
        exported = tokio::time::timeout(PATIENCE, round_trip) => assert!(exported?? == bytes),
        broken = trickle => return broken,
    }
    Ok(())
}

#[tokio::test]
async fn connections_that_make_no_request_are_closed() -> Result<()> {
    let lab = small_lab().await?;
    let east = api::Config::load(Some(&lab.dir().join("config.toml")))?.access("east")?;
    let mut connections = Vec::new();
    for sent in ["", "GET /v1/whoami HT", "GET /v1/whoami HTTP/1.1\r\nHost: x\r\n\r\n"] {
        connections.push(dial(&east, &east.urls[0], sent).await?);
    }
    for mut connection in connections {
        let _ended =
            tokio::time::timeout(PATIENCE, connection.read_to_end(&mut Vec::new())).await?;
    }
    Ok(())
}

/// A bound from below, which no slow machine can break.
#[tokio::test]
async fn a_project_cannot_see_that_a_copy_found_everything_there() -> Result<()> {
    let lab = small_lab().await?;
    let (spy, _) = credential(&lab, "spy", &["--role", "operator", "--project", "spy"]).await?;
    let file = flock_of(lab.dir(), "f", &noise(1, 32 << 10))?;
    lab.json(&["import", &file, "east"]).await?;
    lab.json(&["copy", "east:f", "west"]).await?;
    spy.json(&["import", &file, "east"]).await?;

    let began = Instant::now();
    spy.json(&["copy", "east:f", "west", "--detach"]).await?;
    until("the snapshot", PATIENCE, async || {
        let shown = spy.json(&["show", "west:f"]).await?;
        ensure!(shown["snapshots"][0].is_object(), "{shown}");
        Ok(())
    })
    .await?;
    assert!(began.elapsed() >= Duration::from_secs(2));
    Ok(())
}
