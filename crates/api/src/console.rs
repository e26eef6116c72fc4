//! The bodies of a console's routes.

use format::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleRequest {
    #[schema(value_type = String)]
    pub vm: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleOpened {
    /// For this VM and this token only. It lasts a day.
    pub ticket: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleRead {
    #[schema(value_type = String)]
    pub vm: Name,
    pub ticket: String,
    /// The last reply's, or `start` for a guest that has just moved here. With none, the reply has the
    /// recent output.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleOutput {
    /// In base64. Empty if nothing came within about a second.
    #[serde(with = "base64_text")]
    #[schema(value_type = String)]
    pub data: Vec<u8>,
    pub cursor: String,
    /// The flock now lives at this site. Open the console there, and read from `start`.
    pub moved_to: Option<String>,
    /// Output before `data` is missing, or may be: the reader was too far behind, or a host has died.
    #[serde(default)]
    pub skipped: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleWrite {
    #[schema(value_type = String)]
    pub vm: Name,
    pub ticket: String,
    /// Up to 2,048 bytes, in base64.
    #[serde(with = "base64_text")]
    #[schema(value_type = String)]
    pub data: Vec<u8>,
    /// Different for each write. A repeat types nothing.
    pub write_id: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConsoleWritten {
    /// If not, the guest is stopped, paused or not reading, and got none of it. Send it again.
    pub taken: bool,
    /// The host's agent died as it typed this, so the guest has got all of it or none. It is not typed again.
    pub in_doubt: bool,
}

mod base64_text {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        STANDARD.decode(String::deserialize(from)?).map_err(|_| de::Error::custom("not base64"))
    }
}
