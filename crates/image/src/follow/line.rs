//! The follower's line to its job: reports go up, and orders come back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use api::{Client, ClientError, Code, Empty};
use flock::follow::{Cutover, LaunchTrial, Order, Parting, Phase, Report};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Error;

const REPORT_PERIOD: Duration = Duration::from_millis(500);

/// What the user is shown.
#[derive(Default)]
pub struct Watched {
    pub report: Mutex<Report>,
    /// What the user should know now.
    pub notices: Mutex<Vec<String>>,
}

pub struct Line {
    client: Client,
    path: String,
    pub watched: Arc<Watched>,
    order: watch::Sender<Order>,
    /// The user has interrupted the follower, or its job has ended.
    left: CancellationToken,
    /// One report at a time, so that an old one does not overtake a new one.
    turn: tokio::sync::Mutex<()>,
}

impl Line {
    pub fn new(client: Client, import: &str) -> Self {
        let (path, order) = (format!("/v1/imports/{import}"), watch::Sender::new(Order::Follow));
        let (watched, left, turn) = Default::default();
        Self { client, path, watched, order, left, turn }
    }

    pub fn change(&self, change: impl FnOnce(&mut Report)) {
        change(&mut self.watched.report.lock());
    }

    pub fn notice(&self, text: String) {
        self.watched.notices.lock().push(text);
    }

    pub async fn report(&self) -> Result<Order, ClientError> {
        let _turn = self.turn.lock().await;
        let report = self.watched.report.lock().clone();
        let path = format!("{}/report", self.path);
        let order = self.client.bulk::<Order>(&path, &report, 1).await?.remove(0);
        self.order.send_replace(order.clone());
        if order == Order::Ended {
            self.leave();
        }
        Ok(order)
    }

    pub async fn try_launch(&self, trial: &LaunchTrial) -> Result<(), ClientError> {
        self.client.post(&format!("{}/try-launch", self.path), trial).await.map(|Empty {}| ())
    }

    pub async fn keep_reporting(self: Arc<Self>) -> Infallible {
        loop {
            match self.report().await {
                Err(error) if error.code() != Code::Unavailable && !self.has_left() => {
                    self.notice(format!("The site refuses this import: {error}"));
                    self.leave();
                }
                _ => tokio::time::sleep(REPORT_PERIOD).await,
            }
        }
    }

    /// Ends the import, unless it has been committed.
    pub async fn part(&self, parting: Parting) -> Result<Order, ClientError> {
        self.change(|report| _ = report.parting.get_or_insert(parting));
        self.report().await
    }

    /// Waits for a cutover that has not been declined.
    pub async fn cutover(&self) -> Cutover {
        let declined = self.watched.report.lock().declined.as_ref().map(|it| it.0);
        let mut orders = self.order.subscribe();
        loop {
            match *orders.borrow_and_update() {
                Order::CutOver(cutover) if Some(cutover.attempt) > declined => return cutover,
                _ => {}
            }
            orders.changed().await.expect("this holds the sender");
        }
    }

    pub fn decline(&self, cutover: Cutover, why: String) {
        self.notice(format!("The cutover was given up, and the guests run on: {why}"));
        self.change(|report| {
            (report.phase, report.declined) = (Phase::Following, Some((cutover.attempt, why)));
        });
    }

    pub fn leave(&self) {
        self.left.cancel();
    }

    pub fn has_left(&self) -> bool {
        self.left.is_cancelled()
    }

    pub async fn unless_left<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        match self.left.run_until_cancelled(work).await {
            Some(outcome) if !outcome.as_ref().is_err_and(is_end) => outcome,
            _ => {
                self.leave();
                Err(Error::Interrupted)
            }
        }
    }
}

/// Whether it says only that the follower is to leave. An upload may hear of a cancel before a report does.
pub fn is_end(error: &Error) -> bool {
    match error {
        Error::Site(cause) => cause.code() == Code::NotFound,
        _ => matches!(error, Error::Interrupted),
    }
}
