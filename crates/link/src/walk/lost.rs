//! Brings chunks by their fingerprints alone, from a site that may have any or none of them.

use std::time::Duration;

use format::{Fingerprint, Name};
use futures::{StreamExt, stream};
use site::Hold;

use super::team::Team;
use crate::calls::Part;
use crate::wire::Holds;
use crate::{Class, Link, LinkError, Transfer};

const TASK_CHUNKS: usize = 128;
const TASKS_AT_ONCE: usize = 8;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
const PATIENCE: Duration = Duration::from_secs(3);

pub async fn fetch(link: &Link, from: &Name, ids: &[Fingerprint], floor: u64) -> bool {
    // All such work shares one place in the link's queue.
    let hold = Hold { id: format!("lost-from-{from}"), floor };
    let transfer = Transfer { id: hold.id.clone(), from: from.clone(), hold, project: None };
    let team = &Team::new(&link.crew, &transfer, Class::Bulk, Some(PATIENCE));
    let task = |mut ids: Vec<Fingerprint>| async move {
        let mut held = link.call(from, &Holds(ids.clone()), ANSWER_TIME_MAX).await?.into_iter();
        ids.retain(|_| held.next() == Some(true));
        Ok::<_, LinkError>(!ids.is_empty() && team.run(Part::Lost(ids)).await.is_ok())
    };
    let tasks = Vec::from_iter(ids.chunks(TASK_CHUNKS).map(<[_]>::to_vec));
    let (mut tasks, mut has_gained) =
        (stream::iter(tasks).map(task).buffer_unordered(TASKS_AT_ONCE), false);
    while let Some(Ok(gained)) = tasks.next().await {
        has_gained |= gained;
    }
    has_gained
}
