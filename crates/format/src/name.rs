//! Names that users choose.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a valid name; use letters, digits, '-', '_' and '.', start with a letter or \
     digit, and keep it within {max} bytes",
    max = Name::BYTES_MAX
)]
pub struct BadName(String);

/// The name of a site, node, project, flock, VM, disk or snapshot.
///
/// It holds no separator and cannot start with `.` or `-`, so it is safe as one component of a
/// path, a catalog key or `SITE:FLOCK@SNAPSHOT`, and as a command's argument.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

impl Name {
    pub const BYTES_MAX: usize = 128;

    pub fn new(text: impl AsRef<str>) -> Result<Self, BadName> {
        let text = text.as_ref();
        let valid = text.len() <= Self::BYTES_MAX
            && text.starts_with(char::is_alphanumeric)
            && text.chars().all(Self::may_hold);
        if valid {
            Ok(Self(text.into()))
        } else {
            Err(BadName(text.chars().take(Self::BYTES_MAX + 1).collect()))
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Many scripts cannot be spelled without combining signs and joiners, which are not letters.
    pub fn may_hold(c: char) -> bool {
        c.is_alphanumeric() || unicode_ident::is_xid_continue(c) || matches!(c, '-' | '.')
    }
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Self::new(text)
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        Self::new(text)
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_of_any_script_are_names_and_separators_are_not() {
        for word in ["सर्वर", "เซิร์ฟเวอร์", "தரவுத்தளம்", "cafe\u{301}", "پایگاه\u{200c}داده", "a_b-c.d"]
        {
            assert_eq!(Name::new(word).as_deref(), Ok(word));
        }
        for text in
            ["", "\u{301}a", "_a", "a/b", "a:b", "a@b", "a b", "a\0", "a\u{202e}b", "a\u{2044}b"]
        {
            assert!(Name::new(text).is_err(), "{text:?}");
        }
    }
}
