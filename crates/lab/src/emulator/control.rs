//! Steering an emulator that runs in another process: one JSON request and reply per connection.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::{Emulator, Route, Shape, Side};

const MESSAGE_BYTES_MAX: u64 = 4096;
const REPLY_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`super::Carried`].
    Carried,
    /// Cuts the directions that lead to these sides, and heals the others.
    Cut(Vec<Side>),
    /// Holds what goes to this side, but for what was due by the last such request. Healing ends that.
    Step(Side),
    Reshape(Shape),
    /// Answered with the address that was bound.
    Front(Route),
}

/// Where an emulator takes requests. The secret keeps other users of the machine out.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Control {
    pub address: SocketAddr,
    pub secret: String,
}

impl Control {
    pub async fn ask<T: DeserializeOwned>(&self, request: Request) -> anyhow::Result<T> {
        let exchange = async {
            let mut stream = TcpStream::connect(self.address).await?;
            write(&mut stream, &(&self.secret, request)).await?;
            read::<Result<T, String>>(&mut stream).await?.map_err(anyhow::Error::msg)
        };
        let reply = timeout(REPLY_TIME_MAX, exchange).await.unwrap_or_else(|late| Err(late.into()));
        reply.context("the link emulator did not do that; if it is dead, run `dev start link`")
    }
}

pub async fn serve(emulator: Emulator, control: Control) -> anyhow::Result<Infallible> {
    let listener = TcpListener::bind(control.address).await?;
    loop {
        let (mut stream, _) = listener.accept().await?;
        let (emulator, expected) = (emulator.clone(), control.secret.clone());
        tokio::spawn(async move {
            let (secret, request): (String, Request) = read(&mut stream).await?;
            ensure!(secret == expected);
            write(&mut stream, &apply(&emulator, request).await).await
        });
    }
}

async fn apply(emulator: &Emulator, request: Request) -> Result<Value, String> {
    match request {
        Request::Carried => return Ok(json!(emulator.carried())),
        Request::Front(route) => {
            return Ok(json!(emulator.front(route).await.map_err(|error| error.to_string())?));
        }
        Request::Cut(sides) => {
            Side::BOTH.into_iter().for_each(|to| emulator.set_cut(to, sides.contains(&to)));
        }
        Request::Step(to) => emulator.pipe(to).step(),
        Request::Reshape(shape) => emulator.reshape(shape),
    }
    Ok(Value::Null)
}

async fn write(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn read<T: DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let mut bytes = Vec::new();
    stream.take(MESSAGE_BYTES_MAX).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
