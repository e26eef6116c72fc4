//! A rehearsal's report, from its records.

use format::Name;
use model::rehearsal::{Rehearsal, RehearsedFlock, RehearsedState};

use crate::records::plan::End;
use crate::records::rehearsal::{Findings, Part, RehearsalTask};
use crate::records::{Job, Outcome, Progress};
use crate::{Error, JobState};

/// Of a rehearsal whose parts have all ended by themselves.
pub fn outcome(parts: &[Part]) -> Outcome {
    let failed = Vec::from_iter(parts.iter().filter(|part| part.has_failed()));
    let Some(Part { flock, end: Some(End::Over(Outcome::Failed(cause))), .. }) = failed.first()
    else {
        return match parts.iter().any(|part| part.end == Some(End::DONE)) {
            true => Outcome::Done,
            false => Outcome::Failed(Error::Failed(
                "nothing was rehearsed, since every flock was skipped; the report says why".into(),
            )),
        };
    };
    let (count, all, first) = (failed.len(), parts.len(), flock.path());
    Outcome::Failed(Error::Failed(format!("{count} of {all} flocks failed; {first}: {cause}")))
}

pub fn compose(
    site: &Name,
    job: &Job,
    task: &RehearsalTask,
    progress: Progress,
    parts: &[Part],
) -> Rehearsal {
    // What becomes of the clones that were kept changes no finding.
    let outcome = task.reported.map(|_| outcome(parts)).or(job.outcome.clone());
    let (state, error) = match (outcome, progress.stalled, progress.waiting) {
        (Some(Outcome::Done), ..) => (JobState::Done, None),
        (Some(Outcome::Failed(error)), ..) => (JobState::Failed, Some(error.to_string())),
        (Some(_), ..) => (JobState::Cancelled, None),
        (None, Some(cause), _) => (JobState::Stalled, Some(cause)),
        (None, _, Some(what)) => (JobState::Queued, Some(format!("waiting for {what}"))),
        (None, None, None) => (JobState::Running, None),
    };
    let flocks = Vec::from_iter(parts.iter().map(row));
    let count = |state| flocks.iter().filter(|it| it.state == state).count() as u64;
    let batches = flocks.iter().filter_map(|it| it.batch).max().unwrap_or(0);
    let mut notes = Vec::from_iter((batches > 1).then(|| {
        format!(
            "The flocks ran in {batches} batches, so this does not show that the hosts can run all at once."
        )
    }));
    notes.extend(task.is_unlisted.then(|| {
        format!(
            "Site {} has not listed its flocks here, or not since a restore, so it may have others that have no copy.",
            task.from
        )
    }));
    Rehearsal {
        job: job.id.clone(),
        from: task.from.to_string(),
        to: site.to_string(),
        project: task.scope.project.as_ref().map(ToString::to_string),
        pattern: task.scope.pattern.clone(),
        check: task.check.clone(),
        state,
        error,
        started: job.created,
        ended: task.reported.or(job.ended),
        kept_until: task.kept_until().filter(|_| job.outcome.is_none()),
        batches,
        passed: count(RehearsedState::Done),
        failed: count(RehearsedState::Failed),
        notes,
        flocks,
    }
}

fn row(part: &Part) -> RehearsedFlock {
    let Findings { snapshot, age_s, batch, ready_s, check_output, caveat } = part.findings.clone();
    let (mut notes, mut error) = (part.notes.clone(), None);
    let state = match &part.end {
        None if part.double.is_none() => RehearsedState::Queued,
        None if ready_s.is_none() => RehearsedState::Running,
        None => RehearsedState::Checking,
        Some(End::Skipped(why) | End::LeftOut(why)) => {
            notes.insert(0, why.clone());
            RehearsedState::Skipped
        }
        Some(End::Over(Outcome::Done)) => {
            notes.extend(caveat);
            RehearsedState::Done
        }
        Some(End::Over(Outcome::Failed(cause))) => {
            error = Some(cause.to_string());
            RehearsedState::Failed
        }
        Some(End::Over(_)) => RehearsedState::Cancelled,
    };
    RehearsedFlock {
        project: part.flock.project.to_string(),
        flock: part.flock.to_string(),
        state,
        error,
        notes,
        snapshot: snapshot.map(|name| name.to_string()),
        age_s,
        ready_s,
        batch,
        check_output,
        clone: part.double.as_ref().map(|double| double.shown.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Key;
    use crate::samples::name;

    #[test]
    fn a_rehearsal_passes_only_if_some_flock_has() {
        let key = Key::new(&name("acme"), &name("shop"));
        let part = |end| Part { end: Some(end), ..Part::new(key.clone(), String::new(), 0) };
        let skipped = || part(End::Skipped("it lives here".into()));
        assert!(matches!(outcome(&[skipped(), skipped()]), Outcome::Failed(_)));
        assert_eq!(outcome(&[skipped(), part(End::DONE)]), Outcome::Done);
    }
}
