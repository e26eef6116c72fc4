//! `site set` and `site relaunch`.

use std::time::Duration;

use anyhow::ensure;
use api::Empty;
use flock::{RelaunchedFlock, RelaunchedFlocks, SiteSettings, SiteSettingsRequest};
use format::Name;

use crate::args;
use crate::session::Session;
use crate::text::table;

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Change a setting of the whole site, and print the settings
    Set {
        #[arg(value_parser = args::site)]
        site: Name,
        /// Start a host's VMs on others once it has been silent this long, such as 30s. It is off at first
        #[arg(long, value_name = "T|off", value_parser = seconds)]
        restart_after: Option<u64>,
    },
    /// Start the VMs of every host that is down on other hosts, with every acknowledged write
    ///
    /// Guests that still run there lose their memory. It passes over hosts in maintenance.
    Relaunch {
        #[arg(value_parser = args::site)]
        site: Name,
    },
}

/// 0 is never.
pub fn seconds(text: &str) -> Result<u64, &'static str> {
    // The site refuses a time that is too short.
    let rounded = args::duration(text).ok().map(|time| (time.as_secs_f64().ceil() as u64).max(1));
    rounded.or((text == "off").then_some(0)).ok_or("give a time such as 30s, or `off`")
}

/// When VMs restart, as the end of a sentence.
pub fn describe(seconds: u64) -> String {
    match humantime::format_duration(Duration::from_secs(seconds)) {
        _ if seconds == 0 => "do not restart by themselves".into(),
        time => format!("restart on other hosts once theirs has been silent for {time}"),
    }
}

impl SiteCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Set { site, restart_after } => {
                let client = session.client(&site)?;
                if restart_after.is_some() {
                    let request =
                        SiteSettingsRequest { restart_after_s: restart_after, request_id: None };
                    client.change::<Empty>("/v1/site/settings", &request).await?;
                }
                let settings: SiteSettings = client.get("/v1/site/settings").await?;
                let when = describe(settings.restart_after_s);
                session.print(
                    &settings,
                    format!("VMs at {site} {when}, unless their project says otherwise."),
                )
            }
            Self::Relaunch { site } => {
                let done: RelaunchedFlocks =
                    session.client(&site)?.post("/v1/site/relaunch", &Empty {}).await?;
                let row = |RelaunchedFlock { flock, vms, error }: &RelaunchedFlock| {
                    [flock.clone(), vms.join(", "), error.clone().unwrap_or_else(|| "done".into())]
                };
                let text = match done.flocks.is_empty() {
                    true => format!("No VM at {site} is on a host that is down."),
                    false => table(["FLOCK", "VMS", "OUTCOME"], done.flocks.iter().map(row)),
                };
                session.print(&done, text)?;
                let failed = done.flocks.iter().filter(|it| it.error.is_some()).count();
                ensure!(failed == 0, "{failed} of the flocks did not start");
                Ok(())
            }
        }
    }
}
