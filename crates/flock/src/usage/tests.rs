use futures::future::join_all;

use super::*;
use crate::Description;
use crate::records::{Incoming, Outcome};
use crate::samples::{West, flock, name, vm};

const MINUTE: SignedDuration = SignedDuration::from_mins(1);

/// The middle of a month.
fn start() -> Timestamp {
    crate::samples::time()
}

/// Acme has a VM of 60 CPUs that has run since before the first reading, so it uses one hour a minute.
async fn metered() -> West {
    let west = West::start().await;
    let launch = |tx: Txn| async move {
        let (mut flock, mut vm) = (flock("shop"), vm("db"));
        vm.spec.cpus = 60;
        flock.set_disks(&tx, &Description { vms: vec![vm] }, None).await?;
        flock.set_mode(Some(host::Mode::DisksOnly));
        flock.save(&tx);
        Ok::<_, crate::Error>(())
    };
    west.flocks.catalog().transact(launch).await.unwrap();
    Meter(&west.flocks).take_reading(start).await.unwrap();
    west
}

async fn acme(west: &West, now: Option<Timestamp>) -> ProjectUsage {
    let report = Meter(&west.flocks).report_at(Month::of(start()), Some(&name("acme")), now).await;
    report.unwrap().projects.remove(0)
}

async fn assert_hours(west: &West, now: Option<Timestamp>, hours: f64) {
    let counted = acme(west, now).await.cpu_hours;
    assert!((counted - hours).abs() < 1e-9, "{counted} hours, not {hours}");
}

#[tokio::test]
async fn nodes_that_read_the_meter_at_once_count_each_minute_once() {
    let west = metered().await;
    let meter = Meter(&west.flocks);
    let readings = [3, 1, 5, 2, 5, 4].map(|it| meter.take_reading(move || start() + MINUTE * it));
    join_all(readings).await.into_iter().for_each(Result::unwrap);
    assert_hours(&west, None, 5.0).await;
    assert_hours(&west, Some(start() + MINUTE * 7), 7.0).await;
    assert_hours(&west, None, 5.0).await;
}

#[tokio::test]
async fn a_clock_that_is_days_wrong_adds_one_gap_and_stops_nothing() {
    let west = metered().await;
    for minutes in [10 * 24 * 60, 1, 2] {
        Meter(&west.flocks).take_reading(|| start() + MINUTE * minutes).await.unwrap();
    }
    assert_hours(&west, None, GAP_MAX.as_mins() as f64 + 1.0).await;
}

#[tokio::test]
async fn an_earlier_releases_jobs_bytes_count_once_before_and_after_it_is_pruned() {
    let west = metered().await;
    let (flocks, id) = (&west.flocks, "east-1");
    let task = r#"{"from": "east", "disks_only": false, "round": 1, "reached": "committed"}"#;
    let task: Incoming = serde_json::from_str(task).unwrap();
    let mut job = Job::new(&name("east"), &flock("shop"), Task::Receive(task));
    (job.id, job.created, job.ended) = (id.into(), start(), Some(start()));
    job.outcome = Some(Outcome::Done);
    let progress = r#"{"stats": {"link_bytes": 1000, "chunks_sent": 1, "chunks_sent_again": 0}}"#;
    let mut progress: Progress = serde_json::from_str(progress).unwrap();
    flocks.catalog().put(id, &job).await.unwrap();
    flocks.catalog().put(id, &progress).await.unwrap();
    assert_eq!(acme(&west, None).await.link_received_bytes, Some(1000));

    // What it brings from now on is in a tally.
    let stats = link::Stats { link_bytes: 5000, ..progress.stats };
    let received = flocks.transact(|tx| async move { Job::load(&tx, id).await }).await.unwrap();
    crate::transfer::figures::count(&mut progress, stats, &received);
    flocks.catalog().put(id, &progress).await.unwrap();
    assert_eq!(acme(&west, None).await.link_received_bytes, Some(1000));

    let later = start() + SignedDuration::from_hours(24 * 8);
    join_all([flocks.tidy(later), flocks.tidy(later)]).await.into_iter().for_each(Result::unwrap);
    assert!(flocks.catalog().get::<Job>(id).await.unwrap().is_none());
    assert_eq!(acme(&west, None).await.link_received_bytes, Some(1000));
    Meter(flocks).take_reading(|| start() + MINUTE).await.unwrap();
    assert_eq!(acme(&west, None).await.link_received_bytes, Some(1000));
}

#[tokio::test]
async fn a_partners_running_totals_count_once_however_often_and_late_they_are_told() {
    let west = metered().await;
    for (id, bytes, total) in
        [(1, 500, 500), (1, 700, 700), (1, 700, 700), (1, 600, 700), (2, 50, 750)]
    {
        let (month, from) = (Month::of(start()).to_string(), format::Fingerprint::of_data(b"west"));
        let told = serde_json::json!([{ "id": id, "month": month, "from": from, "bytes": { "acme": bytes } }]);
        let told: &Vec<_> = &serde_json::from_value(told).unwrap();
        let keep = |tx: Txn| async move { link_bytes::keep(&tx, &name("east"), told).await };
        west.flocks.transact(keep).await.unwrap();
        assert_eq!(acme(&west, None).await.link_sent_bytes, Some(total));
    }
}
