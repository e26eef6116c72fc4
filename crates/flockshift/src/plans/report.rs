//! Plans and their dry runs as people read them.

use flock::{JobState, JobView, LeftOut, PlanSummary, PlanTotals, PlanTrial};

use crate::text::{bytes, or_dash, table, word};

fn seconds(time: Option<f64>) -> String {
    or_dash(time.map(|seconds| format!("{seconds:.1} s")))
}

pub fn job(job: &JobView, plan: &PlanSummary) -> String {
    let flocks = job.flocks.iter().flatten().map(|it| {
        let remark = or_dash(it.error.as_ref().or(it.note.as_ref()));
        let (down, lost) = (seconds(it.downtime_s), seconds(it.work_lost_s));
        let sent = or_dash(it.link_bytes.map(bytes));
        [it.project.clone(), it.flock.clone(), word(it.state), down, lost, sent, remark]
    });
    let projects = plan.projects.iter().map(|(name, it)| {
        let [all, done, skipped, failed] =
            [it.flocks, it.done, it.skipped, it.failed].map(|n| n.to_string());
        let (down, lost) = (seconds(it.downtime_s_max), seconds(it.work_lost_s_max));
        [name.clone(), all, done, skipped, failed, down, lost, or_dash(it.link_bytes.map(bytes))]
    });
    let mut lines = Vec::new();
    if plan.total.flocks > 0 {
        lines.push(table(
            ["PROJECT", "FLOCK", "STATE", "OUTAGE", "WORK LOST", "LINK", "REMARK"],
            flocks,
        ));
        let heads = [
            "PROJECT",
            "FLOCKS",
            "DONE",
            "SKIPPED",
            "FAILED",
            "WORST OUTAGE",
            "MOST WORK LOST",
            "LINK",
        ];
        lines.push(table(heads, projects));
    }
    lines.extend(left_out(&plan.left_out));
    let JobView { job: id, kind, from, .. } = job;
    let to: String = job.to.iter().map(|site| format!(" to {site}")).collect();
    lines.push(format!(
        "Job {id}, {kind} {from}{to}: {}. {}.",
        word(job.state),
        counts(&plan.total)
    ));
    lines.extend(narrowing(&plan.project, &plan.pattern));
    lines.extend(plan.unlisted.then(|| {
        format!(
            "Site {from} has not listed its flocks here, or not since a restore, so it may have others that have no copy."
        )
    }));
    lines.extend((!job.has_ended()).then(|| format!("It is {}.", job.step)));
    lines.extend(plan.forecast.map(|end| format!("At this pace it ends at {end:.0}.")));
    lines.extend(plan.by.filter(|_| plan.late).map(|by| format!("It is late for {by:.0}.")));
    if kind == "evacuate"
        && job.state == JobState::Done
        && plan.pattern.is_none()
        && plan.project.is_none()
    {
        lines.push(format!(
            "It has left no flock that lives at {from} or needs its data. That site can be switched off."
        ));
    }
    lines.join("\n")
}

fn left_out(flocks: &[LeftOut]) -> Option<String> {
    let rows = flocks.iter().map(|it| [it.project.clone(), it.flock.clone(), it.reason.clone()]);
    (!flocks.is_empty()).then(|| table(["PROJECT", "LEFT OUT", "REASON"], rows))
}

pub fn narrowing(project: &Option<String>, pattern: &Option<String>) -> Option<String> {
    let project = project.iter().map(|project| format!(" of project {project}"));
    let pattern = pattern.iter().map(|pattern| format!(" that fit {pattern:?}"));
    let both: String = project.chain(pattern).collect();
    (!both.is_empty()).then(|| format!("This covers only the flocks{both}."))
}

pub fn counts(total: &PlanTotals) -> String {
    let mut text = format!("{} of {} flocks done", total.done, total.flocks);
    for (count, what) in [(total.skipped, "skipped"), (total.failed, "not")] {
        text.extend((count > 0).then(|| format!(", {count} {what}")));
    }
    text
}

pub fn trial(trial: &PlanTrial) -> String {
    let rows = trial.flocks.iter().map(|it| {
        let state =
            it.error.as_ref().map(|_| "would fail").or(it.note.as_deref()).unwrap_or("ready");
        [it.project.clone(), it.flock.clone(), word(it.priority), seconds(it.age_s), state.into()]
    });
    let mut lines = vec![match trial.flocks.iter().any(|it| it.age_s.is_some()) {
        true => table(["PROJECT", "FLOCK", "PRIORITY", "COPY'S AGE", "STATE"], rows),
        false => table(
            ["PROJECT", "FLOCK", "PRIORITY", "STATE"],
            rows.map(|[project, flock, priority, _, state]| [project, flock, priority, state]),
        ),
    }];
    lines.extend(left_out(&trial.left_out));
    lines.extend(narrowing(&trial.project, &trial.pattern));
    if let Some(sent) = trial.link_bytes.filter(|sent| *sent > 0) {
        let time: String =
            trial.seconds.iter().map(|time| format!(", in about {time:.0} s")).collect();
        lines.push(format!("About {} would cross the link{time}.", bytes(sent)));
    }
    lines.extend(trial.problems.iter().map(|problem| format!("Problem: {problem}")));
    lines.extend(trial.ready.then(|| "Ready.".into()));
    lines.join("\n")
}
