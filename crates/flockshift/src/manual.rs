//! Help in other forms, all made from the command line's own definitions.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;
use serde_json::json;

use crate::Cli;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write a man page for each command into a folder
    Man { dir: PathBuf },
    /// Print the OpenAPI description of the HTTP API
    Openapi,
    /// Print docs/commands.md
    #[command(hide = true)]
    Reference,
}

impl Command {
    pub fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "flockshift", &mut script);
                let script = String::from_utf8(script)?;
                session.print(&json!({ "script": script }), &script)
            }
            Self::Man { dir } => {
                let shown = dir.display().to_string();
                std::fs::create_dir_all(&dir)
                    .and_then(|()| clap_mangen::generate_to(Cli::command(), &dir))
                    .with_context(|| format!("cannot write to {shown}"))?;
                session.print(&json!({ "dir": shown }), format!("Wrote the man pages to {shown}."))
            }
            Self::Openapi => {
                let document = api::openapi();
                session.print(&document, document.to_pretty_json()?)
            }
            Self::Reference => {
                let mut text =
                    "# Commands\n\n<!-- Made by `flockshift reference`. -->\n".to_owned();
                let mut root = Cli::command().disable_help_subcommand(true);
                root.build();
                reference(&mut text, &mut root, true)?;
                session.print(&json!({ "markdown": text }), &text)
            }
        }
    }
}

fn reference(text: &mut String, command: &mut clap::Command, is_root: bool) -> std::fmt::Result {
    if is_root || !command.is_subcommand_required_set() {
        if !is_root {
            let name = command.get_bin_name().unwrap_or_default().trim_start_matches("flockshift ");
            writeln!(text, "\n## {name}")?;
        }
        let about = command.get_long_about().or(command.get_about()).map(ToString::to_string);
        let usage = command.render_usage().to_string();
        writeln!(text, "\n{}\n", about.unwrap_or_default())?;
        writeln!(text, "```text\n{}\n```", usage.trim_start_matches("Usage: "))?;
        let rows: String = (command.get_arguments())
            .filter(|arg| !arg.is_hide_set() && arg.is_global_set() == is_root)
            .filter(|arg| {
                arg.get_id() != "help" && (arg.get_help().is_some() || !arg.is_positional())
            })
            .map(row)
            .collect();
        if !rows.is_empty() {
            write!(text, "\n| Argument | Meaning |\n|---|---|\n{rows}")?;
        }
    }
    let mut shown = command.get_subcommands_mut().filter(|command| !command.is_hide_set());
    shown.try_for_each(|command| reference(text, command, false))
}

fn row(arg: &clap::Arg) -> String {
    let mut meaning = arg.get_help().map(ToString::to_string).unwrap_or_default();
    if arg.get_action().takes_values() {
        let values: Vec<_> =
            arg.get_possible_values().iter().map(|v| v.get_name().to_owned()).collect();
        let defaults: Vec<_> =
            arg.get_default_values().iter().map(|v| v.to_string_lossy()).collect();
        meaning.extend((!values.is_empty()).then(|| format!(" [one of: {}]", values.join(", "))));
        meaning
            .extend((!defaults.is_empty()).then(|| format!(" [default: {}]", defaults.join(","))));
    }
    meaning.extend(arg.get_env().map(|name| format!(" [or `{}`]", name.display())));
    format!("| `{arg}` | {} |\n", meaning.trim().replace('|', "\\|"))
}
