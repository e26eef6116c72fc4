//! Plan files. docs/plans.md describes them.

use std::path::Path;

use anyhow::Context;
use api::{ClientError, Code};
use flock::{CopyRequest, MoveRequest, PlanStep, Priority, When};
use format::Name;
use serde::Deserialize;
use toml::Spanned;

use crate::args;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    from: Name,
    to: Name,
    #[serde(default, rename = "move")]
    moves: Vec<Move>,
    #[serde(default, rename = "copy")]
    copies: Vec<Copy>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    flock: Spanned<String>,
    to: Option<Name>,
    priority: Option<Priority>,
    #[serde(default)]
    after: Vec<String>,
    #[serde(default)]
    when: When,
    #[serde(default)]
    live: bool,
    max_pause: Option<Seconds>,
    within: Option<Seconds>,
    #[serde(default)]
    disks_only: bool,
    #[serde(default)]
    keep_stopped: bool,
    #[serde(default)]
    force: bool,
    timeout: Option<Seconds>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Copy {
    flock: Spanned<String>,
    to: Option<Name>,
    priority: Option<Priority>,
    #[serde(default)]
    after: Vec<String>,
    snapshot: Option<String>,
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
struct Seconds(f64);

impl TryFrom<toml::Value> for Seconds {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let text = value.as_str().map_or_else(|| value.to_string(), Into::into);
        args::duration(&text).map(|time| Self(time.as_secs_f64()))
    }
}

/// The site that runs the plan, and its steps in the file's order.
pub fn read(path: &Path) -> anyhow::Result<(Name, Vec<PlanStep>)> {
    let shown = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
    let invalid = |error| Code::Invalid.because(format!("{shown} is not a plan: {error}"));
    Ok(parse(&text).map_err(|error| ClientError::from(invalid(error)))?)
}

fn parse(text: &str) -> Result<(Name, Vec<PlanStep>), toml::de::Error> {
    let File { from, to, moves, copies } = toml::from_str(text)?;
    let site = |own: Option<Name>| own.as_ref().unwrap_or(&to).to_string();
    let seconds = |time: Option<Seconds>| time.map(|time| time.0);
    let line_ends = Vec::from_iter(text.match_indices('\n').map(|(offset, _)| offset));
    let step = |flock: Spanned<String>, priority, after| PlanStep {
        line: Some(line_ends.partition_point(|end| *end < flock.span().start) as u32 + 1),
        flock: flock.into_inner(),
        priority,
        after,
        ..PlanStep::default()
    };
    let moves = moves.into_iter().map(|it| PlanStep {
        moving: Some(MoveRequest {
            to: site(it.to),
            when: it.when,
            live: it.live,
            max_pause_s: seconds(it.max_pause),
            within_s: seconds(it.within),
            disks_only: it.disks_only,
            keep_stopped: it.keep_stopped,
            force: it.force,
            timeout_s: seconds(it.timeout),
            ..MoveRequest::default()
        }),
        ..step(it.flock, it.priority, it.after)
    });
    let copies = copies.into_iter().map(|it| PlanStep {
        copy: Some(CopyRequest {
            to: site(it.to),
            snapshot: it.snapshot,
            ..CopyRequest::default()
        }),
        ..step(it.flock, it.priority, it.after)
    });
    let mut steps = Vec::from_iter(moves.chain(copies));
    steps.sort_by_key(|step| step.line);
    Ok((from, steps))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAN: &str = "from = 'east'\nto = 'west'\n[[copy]]\nflock = 'logs'\nto = 'north'\n\
        [[move]]\nflock = 'acme/shop'\ntimeout = '2m'\nwithin = 90\n";

    #[test]
    fn steps_keep_their_order_and_lines_however_the_file_was_saved() {
        for text in [PLAN.into(), format!("\u{feff}{}", PLAN.replace('\n', "\r\n"))] {
            let [copy, moved] = &parse(&text).unwrap().1[..] else { panic!("two steps") };
            assert_eq!((copy.line, &*copy.copy.as_ref().unwrap().to), (Some(4), "north"));
            let MoveRequest { to, timeout_s, within_s, .. } = moved.moving.clone().unwrap();
            assert_eq!(
                (moved.line, &*to, timeout_s, within_s),
                (Some(7), "west", Some(120.), Some(90.))
            );
        }
    }

    #[test]
    fn a_mistake_is_named_by_its_line() {
        for mistake in ["priority = 'urgent'", "max_pause = 'soon'", "snapshot = 'a'", "live = yes"]
        {
            let error = parse(&format!("{PLAN}{mistake}\n")).unwrap_err().to_string();
            assert!(error.contains("line 10"), "{error}");
        }
    }
}
