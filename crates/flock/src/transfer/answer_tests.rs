//! A destination with a real catalog and no runners, fed letters out of order.

use jiff::{SignedDuration, Timestamp};
use link::Link;
use site::{HoldRecord, Pin, Site};

use super::answer;
use super::wire::{Body, JobLetter, Letter, Report, Want};
use crate::handover::{Arrival, Ask, Standing, Term};
use crate::records::{Flock, Job, Receipt};
use crate::samples::{cargo, flock, label, name, time};
use crate::{Begun, Error, Flocks, ImportRequest, Result};

struct West {
    flocks: Flocks,
    _cluster: catalog::testing::Cluster,
}

impl West {
    async fn start() -> Self {
        let cluster = catalog::testing::Cluster::start(1).await;
        let site = Site::connect(cluster.catalog(), cluster.endpoint("link"));
        let flocks = Flocks::new(name("west"), name("link"), site.clone(), Link::connect(site));
        Self { flocks, _cluster: cluster }
    }

    fn letter(&self, term: Term) -> Letter {
        let shop = flock("shop");
        Letter {
            trial: None,
            plan: None,
            from: name("east"),
            flock: shop.key,
            lineage: shop.lineage,
            term,
            body: Body::Notice,
        }
    }

    async fn tell(&self, ask: Ask) -> Arrival {
        self.tell_of("east-1", true, ask).await.unwrap().arrival.unwrap()
    }

    async fn tell_of(&self, id: &str, is_move: bool, ask: Ask) -> Result<Report> {
        let (term, cargo) = match &ask {
            Ask::Take(term) => (term.clone(), cargo(2, Some(label("last")))),
            _ => (Standing::founded(&name("east")).term, cargo(1, (!is_move).then(|| label(id)))),
        };
        let asked = JobLetter {
            memory_bytes: None,
            id: id.into(),
            created: time(),
            is_move,
            disks_only: true,
            ask,
            round: cargo.round,
            cargo: Some(cargo),
            down_for: None,
            ending: None,
            until: Want::Nothing,
        };
        answer::job(&self.flocks, &self.letter(term), &asked).await
    }

    async fn count<R: catalog::Record>(&self) -> usize {
        self.flocks.catalog().list::<R>("").await.unwrap().len()
    }

    async fn tidy_after(&self, hours: i64) {
        self.flocks.tidy(Timestamp::now() + SignedDuration::from_hours(hours)).await.unwrap();
    }
}

fn take() -> Ask {
    Ask::Take(Term { promotions: 0, moves: 1, home: name("west") })
}

#[tokio::test]
async fn a_taken_flock_stays_taken() {
    let west = West::start().await;
    assert_eq!(west.tell(Ask::Offer).await, Arrival::Expected);
    assert_eq!(west.tell(take()).await, Arrival::Taken);
    let taken = west.flocks.flock(&flock("shop").key).await.unwrap();
    assert!(taken.standing.live && taken.arriving().is_some());
    for late in [Ask::Offer, Ask::Withdraw, take()] {
        assert_eq!(west.tell(late).await, Arrival::Taken);
    }
    assert_eq!(west.flocks.flock(&taken.key).await.unwrap(), taken);
}

#[tokio::test]
async fn a_refusal_leaves_nothing_behind_and_outlives_its_record() {
    let west = West::start().await;
    assert_eq!(west.tell(Ask::Offer).await, Arrival::Expected);
    assert_eq!(west.tell(Ask::Withdraw).await, Arrival::Refused);
    assert_eq!(
        [west.count::<Flock>().await, west.count::<HoldRecord>().await, west.count::<Pin>().await],
        [0; 3]
    );

    west.tidy_after(1000).await;
    assert_eq!(west.count::<Job>().await, 1, "the source has not parted");
    answer::part(&west.flocks, &west.letter(flock("shop").standing.term), "east-1").await.unwrap();
    west.tidy_after(100).await;
    assert_eq!(west.count::<Job>().await, 1, "it is not a week old");
    west.tidy_after(200).await;
    assert_eq!(west.count::<Job>().await, 0);
    assert_eq!([west.tell(Ask::Offer).await, west.tell(take()).await], [Arrival::Refused; 2]);
}

#[tokio::test]
async fn a_promotion_overrules_a_late_hand_over_even_with_no_flock_here() {
    let west = West::start().await;
    let (shop, promoted) = (flock("shop"), Term { promotions: 1, moves: 0, home: name("east") });
    west.flocks.learn(&shop.key, &shop.lineage, &promoted).await.unwrap();
    west.tell(Ask::Offer).await;
    assert_eq!(west.tell(take()).await, Arrival::Refused);
}

#[tokio::test]
async fn a_schedules_offer_alone_brings_no_flock_to_a_site_that_has_none() {
    let west = West::start().await;
    west.tell_of("east-auto1", false, Ask::Offer).await.unwrap_err();
    assert_eq!([west.count::<Flock>().await, west.count::<Job>().await], [0; 2]);

    west.tell_of("east-2", false, Ask::Offer).await.unwrap();
    let report = west.tell_of("east-auto1", false, Ask::Offer).await.unwrap();
    assert_eq!((report.round, report.outcome), (1, None), "with the flock here, nobody is asked");
}

#[tokio::test]
async fn an_idle_import_is_aborted_and_its_request_id_freed() {
    let west = West::start().await;
    let (project, shop) = (&name("acme"), &name("shop"));
    let begin = async || {
        let request = ImportRequest { request_id: Some("1".into()), ..Default::default() };
        match west.flocks.import_begin(project, shop, request).await.unwrap() {
            Begun::Open(import) => import.id,
            Begun::Done(done) => panic!("{done:?}"),
        }
    };
    let first = begin().await;
    west.tidy_after(0).await;
    assert_eq!(begin().await, first);
    assert!(west.flocks.import(&name("other"), &first).await.is_err());

    west.tidy_after(2).await;
    assert_eq!([west.count::<HoldRecord>().await, west.count::<Receipt>().await], [0; 2]);
    let late = west.flocks.import_commit(project, &first, cargo(0, None).description, None).await;
    assert!(matches!(late, Err(Error::NotFound(_))), "{late:?}");
    assert_ne!(begin().await, first);
}
