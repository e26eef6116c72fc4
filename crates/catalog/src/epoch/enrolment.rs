//! Which machine a node's name stands for.

use serde::{Deserialize, Serialize};

use crate::Record;

/// The key that a node's name is bound to for as long as the node is in the site.
#[derive(Serialize, Deserialize)]
pub struct Enrolment {
    pub public_pem: String,
}

impl Record for Enrolment {
    const TABLE: &'static str = "enrolment";
}
