//! One line of what `status` says is wrong.

use std::borrow::Borrow;
use std::fmt::{self, Display};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// Reads, and travels, as its text alone.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Trouble {
    /// What is wrong, and what to do about it.
    pub text: String,
    /// The same for as long as it stands, however its text changes.
    #[serde(skip)]
    pub identity: String,
}

impl Trouble {
    /// For a kind that a site has at most one of.
    pub fn new(kind: &'static str, text: impl Into<String>) -> Self {
        Self { text: text.into(), identity: kind.into() }
    }

    /// `subject` is the node, flock, job or site that has it.
    pub fn of(kind: &'static str, subject: impl Display, text: impl Into<String>) -> Self {
        Self { text: text.into(), identity: format!("{kind}/{subject}") }
    }

    /// For one whose words are always the same, after those that it names.
    pub fn naming(subject: impl Display, words: &'static str) -> Self {
        Self::of(words, &subject, format!("{subject}: {words}"))
    }
}

impl Deref for Trouble {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl Borrow<str> for Trouble {
    fn borrow(&self) -> &str {
        &self.text
    }
}

impl Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl fmt::Debug for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.text, f)
    }
}
