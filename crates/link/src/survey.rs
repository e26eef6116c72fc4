//! Looks at samples of a map.
#![allow(clippy::todo)]
use crate::*;
pub async fn estimate(
    _: &crew::Crew,
    _: &format::Name,
    _: &[Wanted],
) -> Result<Estimate, LinkError> {
    todo!()
}
