//! Which release the two ends of a connection speak, agreed in the TLS handshake.

use std::{fmt, io};

/// A release works beside earlier ones, and both ends then speak the older one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    V0_5,
    V0_6,
    V0_7,
}

impl Release {
    pub const CURRENT: Self = Self::V0_7;
    /// In the order of preference.
    const SPOKEN: [Self; 3] = [Self::V0_7, Self::V0_6, Self::V0_5];

    /// Major and minor. This is the form to store, since a later release's still reads and compares.
    pub fn number(self) -> [u16; 2] {
        match self {
            Self::V0_5 => [0, 5],
            Self::V0_6 => [0, 6],
            Self::V0_7 => [0, 7],
        }
    }

    fn protocol(self) -> &'static [u8] {
        match self {
            Self::V0_5 => b"flockshift/1",
            Self::V0_6 => b"flockshift/0.6",
            Self::V0_7 => b"flockshift/0.7",
        }
    }

    /// What to offer. Nodes that share none fail the handshake.
    pub(crate) fn protocols() -> Vec<Vec<u8>> {
        Self::SPOKEN.map(|release| release.protocol().to_vec()).into()
    }

    pub(crate) fn agreed(protocol: Option<&[u8]>) -> io::Result<Self> {
        let release = Self::SPOKEN.into_iter().find(|release| Some(release.protocol()) == protocol);
        release.ok_or_else(|| io::Error::other("it named no release in the handshake"))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor] = self.number();
        write!(f, "{major}.{minor}.0")
    }
}
