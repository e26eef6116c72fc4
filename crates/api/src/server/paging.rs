//! Pages and filters of lists.
//!
//! A page starts after a key, not at a position, so what comes and goes meanwhile shifts nothing.

use std::num::NonZeroUsize;

use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Only those whose name contains this. A job has the name of its flock.
    name: Option<String>,
    /// Only those in one of these states, with commas between. A credential's state is its role.
    state: Option<String>,
    /// The most to return. By default, all.
    #[param(value_type = Option<usize>, minimum = 1)]
    limit: Option<NonZeroUsize>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A [`Listing`] of flocks.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FlockListing {
    /// Only those whose name contains this.
    name: Option<String>,
    /// Only those in one of these states, with commas between.
    state: Option<String>,
    /// Only those that live here and have no fresh copy at another site, unless someone chose that.
    #[serde(default)]
    pub unprotected: bool,
    /// The most to return. By default, all.
    #[param(value_type = Option<usize>, minimum = 1)]
    limit: Option<NonZeroUsize>,
    /// The `next` of the page before.
    after: Option<String>,
}

impl From<FlockListing> for Listing {
    fn from(FlockListing { name, state, limit, after, .. }: FlockListing) -> Self {
        Self { name, state, limit, after }
    }
}

/// What a list is filtered and ordered by.
pub struct Listed<'a, State> {
    pub key: String,
    pub name: &'a str,
    pub state: State,
}

/// Reads a `state` parameter.
pub fn states<State: serde::de::DeserializeOwned>(
    listed: Option<&str>,
) -> Result<Vec<State>, crate::Problem> {
    let words = listed.into_iter().flat_map(|states| states.split(','));
    let states: Result<_, _> = words.map(|word| serde_json::from_value(word.into())).collect();
    states.map_err(|error| crate::Code::Invalid.because(format!("state: {error}")))
}

impl Listing {
    /// The page, and where the next begins if there is one.
    pub fn page<T, State: PartialEq + serde::de::DeserializeOwned>(
        &self,
        mut all: Vec<T>,
        listed: impl Fn(&T) -> Listed<State>,
    ) -> Result<(Vec<T>, Option<String>), crate::Problem> {
        all.sort_by_cached_key(|one| listed(one).key);
        self.page_of_sorted(all.into_iter(), listed)
    }

    pub fn after(&self) -> Option<&str> {
        self.after.as_deref()
    }

    /// As [`Self::page`]. It takes no more of `all` than it must.
    pub fn page_of_sorted<T, State: PartialEq + serde::de::DeserializeOwned>(
        &self,
        all: impl Iterator<Item = T>,
        listed: impl Fn(&T) -> Listed<State>,
    ) -> Result<(Vec<T>, Option<String>), crate::Problem> {
        let states = states::<State>(self.state.as_deref())?;
        let all = all.filter(|one| {
            let Listed { key, name, state } = listed(one);
            self.name.as_ref().is_none_or(|part| name.contains(part))
                && (states.is_empty() || states.contains(&state))
                && self.after.as_ref().is_none_or(|after| key > *after)
        });
        let limit = self.limit.map_or(usize::MAX, NonZeroUsize::get);
        let mut all = Vec::from_iter(all.take(limit.saturating_add(1)));
        let next = (all.len() > limit).then(|| listed(&all[limit - 1]).key);
        all.truncate(limit);
        Ok((all, next))
    }
}
