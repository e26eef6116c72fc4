//! The web page in a real browser, and the alert rules against a real site's metrics.

use std::path::Path;

use anyhow::{Result, ensure};
use lab::harness::{Lab, PATIENCE, text};
use lab::wait::until;
use serde_json::{Value, json};

use crate::flock_support::inside;
use crate::user::{BINARY, MIB, credential, flock_of, noise, run, says};

/// West, half way through receiving a moved flock, with the link cut and one of its nodes dead.
async fn troubled_night() -> Result<(Lab, api::Access, String)> {
    let lab = Lab::up(BINARY, &["--hosts", "1", "--rtt", "2ms", "--link", "5mbit"]).await?;
    let west = credential(&lab, "viewer", &["--role", "read-only"]).await?.1.access("west")?;
    let shared = noise(1, 16 * MIB);
    lab.json(&["import", &flock_of(lab.dir(), "base", &shared)?, "west"]).await?;
    let disk = [shared, noise(2, 48 * MIB)].concat();
    lab.json(&["import", &flock_of(lab.dir(), "shop", &disk)?, "east"]).await?;
    let job = lab.json(&["move", "east:shop", "west", "--disks-only"]).await?;
    let id = job["job"].as_str().unwrap_or("").to_owned();
    until("some bulk", PATIENCE, async || {
        ensure!(lab.link_bytes().await? > 2 * MIB as u64);
        Ok(())
    })
    .await?;
    lab.cut().await?;
    lab.kill("west-2")?;
    until("the stall", PATIENCE, async || {
        let job: Value = west.client()?.get(&format!("/v1/jobs/{id}")).await?;
        ensure!(job["state"] == "stalled" && job["depends_on_source"] == true, "{job}");
        Ok(())
    })
    .await?;
    Ok((lab, west, id))
}

/// The page once its scripts have run. The browser can reach nothing but the loopback network.
async fn browse(dir: &Path, url: &str) -> Result<String> {
    let output = tokio::process::Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--ignore-certificate-errors"])
        .args(["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"])
        .args(["--disable-background-networking", "--virtual-time-budget=2000", "--dump-dom"])
        .args([&format!("--user-data-dir={}", text(&dir.join("browser"))), url])
        .kill_on_drop(true)
        .output()
        .await?;
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test]
async fn the_page_shows_the_night_to_those_with_a_token() -> Result<()> {
    let (lab, west, id) = troubled_night().await?;
    let url = west.urls[0].replace("://", &format!("://anyone:{}@", west.token));
    let shows = async |view: &str, words: &[&str]| {
        until("the page", PATIENCE, async || {
            let page = browse(lab.dir(), &format!("{url}/#/{view}")).await?;
            ensure!(words.iter().all(|word| page.contains(word)), "{words:?} are not in {page}");
            ensure!(!page.contains("Not up to date"), "{page}");
            assert!(!page.contains("NaN"), "{page}");
            Ok(page)
        })
        .await
    };
    let (row, job) = (format!("data-row=\"{id}\""), format!("jobs/{id}"));
    shows("", &["west: degraded", "west-2: down", "data-chart=\"link\""]).await?;
    let page = shows(&job, &[&row, "vm/d0", ">stalled<"]).await?;
    says(&page, &["east → west", "67.1 MB"]);
    says(&page, &["<rect class=\"arrived\" x=\"0\"", "<rect class=\"awaited\""]);

    lab.set_rate("1gbit").await?;
    lab.heal().await?;
    lab.json(&["job", "wait", &id]).await?;
    let page = shows(&job, &[&row, ">done<", ">100%<"]).await?;
    assert!(!page.contains("Arriving disks"), "{page}");

    // A browser sends its password with any site's request, so that must never change anything.
    let authority = reqwest::Certificate::from_pem(west.ca_pem.as_bytes())?;
    let http = reqwest::Client::builder().tls_certs_only([authority]).no_proxy().build()?;
    let admin = api::Config::load(Some(&lab.dir().join("config.toml")))?.access("west")?.token;
    let collect = http.post(format!("{}/v1/gc", west.urls[0])).basic_auth("", Some(admin));
    assert_eq!(collect.send().await?.status(), 401);
    for path in ["/", "/page/main.js"] {
        assert_eq!(http.get(format!("{}{path}", west.urls[0])).send().await?.status(), 401);
    }
    Ok(())
}

#[tokio::test]
async fn the_alert_rules_fire_on_a_troubled_site() -> Result<()> {
    let (lab, west, _) = troubled_night().await?;
    // With this many chunks, some are owed to the dead node.
    lab.json(&["import", &flock_of(lab.dir(), "mail", &noise(3, MIB))?, "west"]).await?;
    lab.json(&["protect", "west:mail", "east", "--every", "15m"]).await?;
    until("the schedule's copy to stall too", PATIENCE, async || {
        let listed = lab.json(&["job", "ls", "west"]).await?;
        let jobs = listed["jobs"].as_array().into_iter().flatten();
        ensure!(jobs.filter(|job| job["state"] == "stalled").count() == 2, "{listed}");
        Ok(())
    })
    .await?;
    let blocker = async || {
        for _ in 0..3 {
            lab.json(&["gc", "west"]).await?;
        }
        anyhow::Ok(lab.json(&["gc", "west"]).await?["blocked_by"].take())
    };
    assert_eq!(blocker().await?, Value::Null, "the stalled move's hold should give way");
    // As a job leaves it whose runner stops before it has pinned its roots.
    inside(&lab, "west-1")?.open_hold("stuck", site::Hold::TRANSFER).await?;
    assert_eq!(blocker().await?, "stuck");
    let metrics = String::from_utf8(west.client()?.get_bytes("/metrics").await?.into())?;
    let rules = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/alerts.yml");
    let rules_text = std::fs::read_to_string(&rules)?;
    let words = rules_text.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("flockshift_")) {
        says(&metrics, &[&format!("# TYPE {name} ")]);
    }

    // The site stays as it is for 13 hours, and its holds and copies grow older.
    let samples = metrics.lines().filter(|line| !line.starts_with('#'));
    let series = samples.filter_map(|line| line.rsplit_once(' ')).map(|(series, value)| {
        let growth = if series.ends_with("oldest_hold_seconds") || series.contains("_age_seconds") {
            60
        } else {
            0
        };
        json!({ "series": series, "values": format!("{value}+{growth}x780") })
    });
    let firing = [
        ("DependsOnSource", 1),
        ("JobStalled", 2),
        ("CopiesMissing", 1),
        ("NodeDown", 1),
        ("HoldBlocksCollection", 1),
        ("ProtectionLate", 1),
        ("FlockUnprotected", 3),
        ("PartnerCutOff", 1),
        ("SiteDegraded", 1),
    ]
    .map(|(name, count)| json!({ "labels": format!("{{alertname=\"Flockshift{name}\"}}"), "value": count }));
    // How much space is left depends on the machine.
    let expr =
        "count by (alertname) (ALERTS{alertstate='firing', alertname!='FlockshiftSpaceLow'})";
    let check = json!({ "expr": expr, "eval_time": "13h", "exp_samples": firing });
    let test = json!({ "interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [check] });
    let tests = [test, space_test(&metrics, 14, true), space_test(&metrics, 16, false)];
    std::fs::write(
        lab.dir().join("test.yml"),
        json!({ "rule_files": [rules], "tests": tests }).to_string(),
    )?;
    run(lab.dir(), "promtool test rules test.yml").map(drop)
}

/// The site's own series, with this much of west-1 free and half of each other node that is up.
fn space_test(metrics: &str, free_percent: u32, fires: bool) -> Value {
    let series = metrics.lines().filter_map(|line| {
        let (series, value) = line.rsplit_once(' ')?;
        let percent = match series.split_once('{')?.0 {
            "flockshift_status_node_capacity_bytes" => 100,
            "flockshift_status_node_free_bytes" if series.contains("\"west-1\"") => free_percent,
            "flockshift_status_node_free_bytes" => 50,
            _ => return None,
        };
        let value = if value.parse() == Ok(0.0) { 0 } else { percent };
        Some(json!({ "series": series, "values": format!("{value}x20") }))
    });
    let expr = "count(ALERTS{alertstate='firing', alertname='FlockshiftSpaceLow'})";
    let firing = Vec::from_iter(fires.then(|| json!({ "labels": "{}", "value": 1 })));
    let check = json!({ "expr": expr, "eval_time": "20m", "exp_samples": firing });
    json!({ "interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [check] })
}
