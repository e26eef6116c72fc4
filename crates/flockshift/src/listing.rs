//! The filters and pages of `ls` and `job ls`.

use serde::{Deserialize, Serialize};

#[derive(clap::Args, Default, PartialEq, Serialize)]
pub struct Listing {
    /// Only where the flock's name contains this
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// Only in one of these states, with commas between
    #[arg(long)]
    state: Option<String>,
    /// The most to list
    #[arg(long, value_name = "N")]
    limit: Option<std::num::NonZeroUsize>,
    /// The `next` of the page before
    #[arg(long, value_name = "NEXT")]
    after: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Page<T> {
    #[serde(flatten)]
    pub list: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
}

impl Listing {
    pub fn route(&self, path: &str) -> String {
        format!("{path}?{}", serde_urlencoded::to_string(self).expect("each field is one value"))
    }
}

impl<T> Page<T> {
    /// The page's table, and how to go on from it.
    pub fn text(&self, table: String) -> String {
        let next = self.next.iter().map(|next| format!("\nFor more, add --after {next}"));
        table.trim_end().to_owned() + &String::from_iter(next)
    }
}
