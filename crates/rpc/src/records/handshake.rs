//! Drives rustls through a handshake, and takes over its keys.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::kernel::KernelConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ExtractedSecrets, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use super::{
    Direction, HEADER_BYTES, Key, Opener, SEALED_BYTES_MAX, Schedule, Sealer, invalid, record_bytes,
};
use crate::{Stream, protocol};

/// The most that a peer may have waiting as parts of one message.
const HANDSHAKE_BYTES_MAX: usize = 64 << 10;

pub(crate) struct Session<S> {
    pub chain: Chain,
    pub reader: Opener<ReadHalf<S>>,
    pub sealer: Sealer,
    pub writer: WriteHalf<S>,
}

pub(crate) async fn connect<S: Stream>(
    mut stream: S,
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
) -> io::Result<Session<S>> {
    let mut tls = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
    shake(&mut stream, &mut tls, |tls, bytes| tls.process_tls_records(bytes)).await?;
    let peer = peer(&tls)?;
    Ok(Session::new(stream, peer, tls.dangerous_into_kernel_connection().map_err(invalid)?))
}

pub(crate) async fn accept<S: Stream>(
    mut stream: S,
    config: Arc<ServerConfig>,
) -> io::Result<Session<S>> {
    let mut tls = UnbufferedServerConnection::new(config).map_err(invalid)?;
    shake(&mut stream, &mut tls, |tls, bytes| tls.process_tls_records(bytes)).await?;
    let peer = peer(&tls)?;
    Ok(Session::new(stream, peer, tls.dangerous_into_kernel_connection().map_err(invalid)?))
}

type Chain = Option<Vec<CertificateDer<'static>>>;

fn peer(tls: &CommonState) -> io::Result<Chain> {
    protocol::require(tls.alpn_protocol())?;
    Ok(tls.peer_certificates().map(<[_]>::to_vec))
}

impl<S: Stream> Session<S> {
    fn new<D: Send + 'static>(
        stream: S,
        chain: Chain,
        (secrets, mut tls): (ExtractedSecrets, KernelConnection<D>),
    ) -> Self {
        let derive: super::Derive = Box::new(move |direction| match direction {
            Direction::Sending => tls.update_tx_secret().map(Key::new),
            Direction::Receiving => tls.update_rx_secret().map(Key::new),
        });
        let (update_requested, farewell) = Default::default();
        let schedule = Arc::new(Schedule { derive: derive.into(), update_requested, farewell });
        let (reader, writer) = tokio::io::split(stream);
        let reader = Opener::new(reader, Key::new(secrets.rx), Arc::clone(&schedule));
        Self { chain, reader, sealer: Sealer::new(Key::new(secrets.tx), schedule), writer }
    }
}

/// Reads one record at a time, so that nothing after the handshake is given to rustls.
async fn shake<T: Deref<Target = UnbufferedConnectionCommon<D>>, D>(
    stream: &mut impl Stream,
    tls: &mut T,
    process: for<'c, 'i> fn(&'c mut T, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, D>,
) -> io::Result<()> {
    let (mut incoming, mut outgoing, mut failure) = (Vec::new(), Vec::new(), None);
    loop {
        let UnbufferedStatus { discard, state } = process(tls, &mut incoming);
        let mut is_blocked = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut record)) => {
                let start = outgoing.len();
                outgoing.resize(start + HEADER_BYTES + SEALED_BYTES_MAX, 0);
                let length = record.encode(&mut outgoing[start..]).map_err(invalid)?;
                outgoing.truncate(start + length);
            }
            Ok(ConnectionState::TransmitTlsData(flight)) => {
                stream.write_all(&std::mem::take(&mut outgoing)).await?;
                flight.done();
            }
            Ok(ConnectionState::BlockedHandshake) => is_blocked = true,
            Ok(ConnectionState::WriteTraffic(_)) => return Ok(()),
            Ok(_) => return Err(invalid("the peer ended the TLS handshake")),
            Err(error) => failure = Some(error),
        }
        // rustls gives what it has queued before it reads on, which it must not do after an error.
        if let Some(error) = failure.take_if(|_| !tls.wants_write()) {
            // The alert tells the peer why.
            _ = stream.write_all(&outgoing).await;
            return Err(invalid(error));
        }
        incoming.drain(..discard);
        if is_blocked {
            read_record(stream, &mut incoming).await?;
        }
    }
}

async fn read_record(stream: &mut impl Stream, incoming: &mut Vec<u8>) -> io::Result<()> {
    let (start, mut header) = (incoming.len(), [0; HEADER_BYTES]);
    if start > HANDSHAKE_BYTES_MAX {
        return Err(invalid("an oversized TLS handshake"));
    }
    stream.read_exact(&mut header).await?;
    incoming.extend(header);
    incoming.resize(start + record_bytes(&header)?, 0);
    stream.read_exact(&mut incoming[start + HEADER_BYTES..]).await.map(drop)
}
