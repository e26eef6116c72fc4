//! `move --max-pause` and `move --within`.

use anyhow::Result;

use crate::flock_support::*;

#[tokio::test]
async fn a_move_whose_rest_would_outlast_the_pause_never_stops_its_guests() -> Result<()> {
    let lab = &cluster(&["--link", "50mbit"]).await?;
    let flock = sample(1, 8, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    let command = "move east:flock1 west --disks-only --force";
    refused(lab, format!("{command} --max-pause 1s"), "add --live or --when complete").await?;
    // No round can take less than the link's round trip.
    refused(lab, format!("{command} --when complete --max-pause 50ms"), "over --max-pause").await?;
    assert!(guest.is_writing());

    let moved = run(lab, format!("{command} --when complete --max-pause 1m")).await?;
    assert_eq!(moved["depends_on_source"], false);
    check_without_link(lab, &moved, guest, &flock).await
}

#[tokio::test]
async fn a_move_with_time_to_spare_lands_complete_and_does_not_wait_it_out() -> Result<()> {
    let lab = &cluster(&["--link", "50mbit"]).await?;
    let flock = sample(1, 8, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    let command = "move east:flock1 west --disks-only --force --within 10h";
    refused(lab, format!("{command} --when complete"), "choose one").await?;
    let moved = run(lab, command).await?;
    assert_eq!(moved["depends_on_source"], false, "{moved}");
    check_without_link(lab, &moved, guest, &flock).await?;
    assert_eq!(snapshots(lab, "west:flock1").await?, [field(&moved, "snapshot")]);
    Ok(())
}

#[tokio::test]
async fn a_move_that_runs_out_of_time_hands_over_and_streams_the_rest() -> Result<()> {
    let lab = &cluster(&[]).await?;
    let flock = sample(1, 32, 1);
    let guest = Counter::start(&serve_at_east(lab, &flock).await?[0]).await?;
    run(lab, "link cap east west 1mbit").await?;
    let moved = run(lab, "move east:flock1 west --disks-only --force --within 6s").await?;
    assert_eq!(moved["depends_on_source"], true);
    run(lab, "link cap east west off").await?;
    finish(lab, &field(&moved, "job")).await?;
    check_without_link(lab, &moved, guest, &flock).await
}
