//! Request ids for changes to the site itself.
//!
//! Each such change sets a state, so doing it twice in a row is harmless. The record keeps a later
//! repeat from undoing what someone else has set since, and a late copy of a refused request from
//! acting. Every transaction of a change reads it, so it does not matter where a copy was held up.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use catalog::{Catalog, CatalogError, Record, Txn};
use flock::{Attempt, Subject};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::Api;
use super::extract::Reply;
use crate::{Code, Empty, Problem};

const REMEMBERED_FOR: SignedDuration = SignedDuration::from_hours(7 * 24);

tokio::task_local! {
    /// See [`Attempt::asked`].
    static ASKED: Option<Timestamp>;
}

pub async fn note_time(request: Request, next: Next) -> Response {
    let header = request.headers().get(crate::ASKED);
    let asked = header.and_then(|time| time.to_str().ok()?.parse().ok());
    ASKED.scope(asked, next.run(request)).await
}

pub fn asked() -> Option<Timestamp> {
    ASKED.get()
}

/// A change to a flock, which [`flock::Flocks::conclusively`] runs.
pub fn attempt<'a>(
    project: &'a Name,
    flock: &'a Name,
    request_id: Option<&'a String>,
) -> Attempt<'a> {
    Attempt { project, flock, request_id, asked: asked() }
}

#[derive(Serialize, Deserialize)]
struct Done {
    at: Timestamp,
}

impl Record for Done {
    const TABLE: &'static str = "api_request";
}

#[derive(Serialize, Deserialize)]
struct Refused {
    at: Timestamp,
    asked: Option<Timestamp>,
    problem: Problem,
}

impl Record for Refused {
    const TABLE: &'static str = "api_refusal";
}

/// The copy of a request that last changed something, until the request has its answer.
#[derive(Serialize, Deserialize)]
struct Acting {
    at: Timestamp,
    copy: u64,
}

impl Record for Acting {
    const TABLE: &'static str = "api_acting";
}

/// Runs `change` unless `what` has been done or refused under `request_id` before. It counts as done
/// from its first commit, so whatever follows that must be safe to leave out.
pub async fn once(
    api: &Api,
    request_id: Option<&str>,
    what: impl Serialize,
    change: impl Future<Output = Result<(), Problem>>,
) -> Reply<Empty> {
    let outcome = match request_id {
        Some(id) => RequestCopy::of(id, what).run(api.site.catalog(), change).await,
        None => change.await,
    };
    outcome.map(|()| Empty {}.into())
}

/// As [`once`], for a change of several commits. A repeat finishes one that was cut off, unless another
/// request has changed its `subject` since.
pub async fn once_in_steps(
    api: &Api,
    request_id: Option<&str>,
    subject: Subject,
    what: impl Serialize,
    change: impl Future<Output = Result<(), Problem>>,
) -> Reply<Empty> {
    let change = Box::pin(change);
    let outcome = match request_id {
        Some(id) => {
            let copy = RequestCopy { subject: Some(subject), ..RequestCopy::of(id, what) };
            copy.run(api.site.catalog(), change).await
        }
        None => {
            let note = move |tx: Txn| {
                subject.note_change(&tx, None);
                std::future::ready(Ok(()))
            };
            catalog::provided(note, change).await
        }
    };
    outcome.map(|()| Empty {}.into())
}

/// One arrival of a request.
#[derive(Clone, Copy)]
struct RequestCopy {
    key: blake3::Hash,
    asked: Option<Timestamp>,
    number: u64,
    /// Only for a change of several commits.
    subject: Option<Subject>,
}

impl RequestCopy {
    fn of(id: &str, what: impl Serialize) -> Self {
        Self::new(blake3::hash(&crate::to_postcard(&(id, what))), asked())
    }

    fn new(key: blake3::Hash, asked: Option<Timestamp>) -> Self {
        Self { key, asked, number: rand::random(), subject: None }
    }

    async fn run(
        self,
        catalog: &Catalog,
        change: impl Future<Output = Result<(), Problem>>,
    ) -> Result<(), Problem> {
        let look = |tx: Txn| async move { tokio::try_join!(self.answer(&tx), self.rival(&tx)) };
        let rival = match catalog.transact(look).await? {
            (Some(answer), _) => return answer,
            (None, rival) => rival,
        };
        match catalog::provided(move |tx| self.act(tx), change).await {
            Err(problem) if problem.code == Code::Unavailable => {
                catalog.transact(look).await?.0.unwrap_or(Err(problem))
            }
            outcome => self.conclude(catalog, &outcome, rival).await,
        }
    }

    /// What the request has been answered already.
    async fn answer(self, tx: &Txn) -> Result<Option<Result<(), Problem>>, CatalogError> {
        let key = &self.key.to_hex();
        Ok(match tokio::try_join!(tx.get::<Done>(key), tx.get::<Refused>(key))? {
            (Some(_), _) => Some(Ok(())),
            (None, Some(Refused { asked, problem, .. })) if self.asked <= asked => {
                Some(Err(problem.code.because(format!("{problem} ({})", Attempt::REFUSED_BEFORE))))
            }
            (None, _) if self.rival(tx).await?.is_some() => self.answer_after_rival(tx).await?,
            (None, _) => None,
        })
    }

    /// `None` if this copy is to finish what another has begun.
    async fn answer_after_rival(
        self,
        tx: &Txn,
    ) -> Result<Option<Result<(), Problem>>, CatalogError> {
        let Some(subject) = self.subject else { return Ok(Some(Ok(()))) };
        let is_overtaken = subject.has_changed_since(tx, &self.key.to_hex()).await?;
        Ok(is_overtaken.then(|| {
            Err(Code::Failed.because(
                "this request was cut off after it had begun to act, and another has changed the same \
                 thing since; if it is still wanted, use a new request id",
            ))
        }))
    }

    /// Another copy that has acted, and not recorded an answer.
    async fn rival(self, tx: &Txn) -> Result<Option<u64>, CatalogError> {
        let acting = tx.get::<Acting>(&self.key.to_hex()).await?;
        Ok(acting.map(|acting| acting.copy).filter(|copy| *copy != self.number))
    }

    /// Ends each transaction of the change.
    async fn act(self, tx: Txn) -> Result<(), CatalogError> {
        self.answer(&tx).await?.map_or(Ok(()), |_| Err(CatalogError::Unavailable))?;
        tx.put(&self.key.to_hex(), &Acting { at: Timestamp::now(), copy: self.number });
        if let Some(subject) = self.subject {
            subject.note_change(&tx, Some(self.key.to_string()));
        }
        Ok(())
    }

    /// Records the request's answer. `earlier` is the [`Self::rival`] from before the change.
    async fn conclude(
        self,
        catalog: &Catalog,
        outcome: &Result<(), Problem>,
        earlier: Option<u64>,
    ) -> Result<(), Problem> {
        let ((done, refused), acting) =
            &tokio::try_join!(catalog.snapshot2::<Done, Refused>(), catalog.list::<Acting>(""))?;
        let (at, key) = (Timestamp::now(), &self.key.to_hex());
        let is_old = |then: Timestamp| then + REMEMBERED_FOR < at;
        let record = |tx: Txn| async move {
            done.iter().filter(|old| is_old(old.1.at)).for_each(|old| tx.delete::<Done>(&old.0));
            for (old, _) in refused.iter().filter(|old| is_old(old.1.at)) {
                tx.delete::<Refused>(old);
            }
            for (old, _) in acting.iter().filter(|old| is_old(old.1.at)) {
                tx.delete::<Acting>(old);
            }
            let (answer, rival) = tokio::try_join!(self.answer(&tx), self.rival(&tx))?;
            let refusal = match (outcome, answer) {
                // Another copy of the request may be why this one was refused.
                (Ok(()), _) | (_, Some(Ok(()))) => None,
                (Err(problem), _) if rival.is_some() && problem.code == Code::NotFound => None,
                (Err(_), _) if rival.is_some() && rival != earlier => {
                    let doubt = "another copy of this request is acting; send it again";
                    return Err(Code::Unavailable.because(doubt));
                }
                (Err(problem), _) => Some(problem.clone()),
            };
            tx.delete::<Acting>(key);
            let Some(problem) = refusal else {
                tx.put(key, &Done { at });
                return Ok(Ok(()));
            };
            let asked = self.asked.max(tx.get::<Refused>(key).await?.and_then(|later| later.asked));
            tx.put(key, &Refused { at, asked, problem: problem.clone() });
            Ok(Err(problem))
        };
        catalog.transact(record).await?
    }
}

#[cfg(test)]
mod tests {
    use catalog::testing::Cluster;
    use tokio::sync::oneshot;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Setting(u32);

    impl Record for Setting {
        const TABLE: &'static str = "setting";
    }

    fn copy() -> RequestCopy {
        in_steps("one request")
    }

    fn in_steps(request: &str) -> RequestCopy {
        let copy = RequestCopy::new(blake3::hash(request.as_bytes()), None);
        RequestCopy { subject: Some(Subject::node(&Name::new("it").unwrap())), ..copy }
    }

    async fn set(catalog: &Catalog) -> Result<(), Problem> {
        Ok(catalog.put("it", &Setting(1)).await?)
    }

    /// Runs a copy that is held up, once it has begun `change`, until `meanwhile` is over.
    async fn held_up(
        catalog: &Catalog,
        change: impl Future<Output = Result<(), Problem>>,
        meanwhile: impl Future<Output = ()>,
    ) -> Result<(), Problem> {
        let ((begin, begun), (resume, resumed)) = (oneshot::channel(), oneshot::channel());
        let late = copy().run(catalog, async {
            begin.send(()).unwrap();
            resumed.await.unwrap();
            change.await
        });
        let other = async {
            begun.await.unwrap();
            meanwhile.await;
            resume.send(()).unwrap();
        };
        tokio::join!(late, other).0
    }

    #[tokio::test]
    async fn a_copy_that_is_held_up_does_not_act_once_its_request_is_answered() {
        for answer in [Err(Code::Conflict.because("no")), Ok(())] {
            let cluster = Cluster::start(1).await;
            let catalog = &cluster.catalog();
            let other = async { _ = copy().run(catalog, async { answer.clone() }).await };
            let late = held_up(catalog, set(catalog), other).await;
            assert_eq!(catalog.get::<Setting>("it").await.unwrap(), None);
            assert_eq!(
                late.map_err(|problem| problem.code),
                answer.map_err(|problem| problem.code)
            );
        }
    }

    #[tokio::test]
    async fn a_repeat_finishes_what_was_cut_off_unless_that_would_undo_a_later_change() {
        for is_overtaken in [false, true] {
            let cluster = Cluster::start(1).await;
            let catalog = &cluster.catalog();
            let put = async |value| Ok(catalog.put("it", &Setting(value)).await?);
            let cut_off = async { put(0).await.and(Err(Code::Unavailable.because("lost"))) };
            copy().run(catalog, cut_off).await.unwrap_err();
            if is_overtaken {
                in_steps("another").run(catalog, put(2)).await.unwrap();
            }
            assert_eq!(copy().run(catalog, put(1)).await.is_err(), is_overtaken);
            assert_eq!(
                catalog.get("it").await.unwrap(),
                Some(Setting(1 + u32::from(is_overtaken)))
            );
        }
    }

    #[tokio::test]
    async fn a_request_is_not_refused_while_another_copy_acts() {
        for (refusal, told) in [(Code::Conflict, Err(Code::Unavailable)), (Code::NotFound, Ok(()))]
        {
            let cluster = Cluster::start(1).await;
            let catalog = &cluster.catalog();
            let cut_off = async { set(catalog).await.and(Err(Code::Unavailable.because("lost"))) };
            let other = async { _ = copy().run(catalog, cut_off).await };
            let answer = held_up(catalog, async { Err(refusal.because("no")) }, other).await;
            assert_eq!(answer.map_err(|problem| problem.code), told);
        }
    }
}
