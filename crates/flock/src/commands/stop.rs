//! `stop`.

use catalog::Txn;
use format::Name;

use crate::flocks::Once;
use crate::records::{Flock, Halt, Job, Key, Outcome, Task};
use crate::runner::Runner;
use crate::{Flocks, Result, StopRequest, Stopped, vms};

impl Flocks {
    /// Stops the VMs and keeps their writes. With `force` it overrides any job that has the flock.
    pub async fn stop(
        &self,
        project: &Name,
        flock: &Name,
        request: StopRequest,
    ) -> Result<Stopped> {
        let key = &Key::new(project, flock);
        let halt = Halt::new(request.force, request.timeout_s)?;
        let once = Once::new("stop", key, &request, request.request_id.as_ref())?;
        let begin = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            flock.live()?;
            let mut job = Job::new(&self.name, &flock, Task::Stop(halt));
            if halt == Halt::Force || flock.busy.is_none() {
                job.seize(&mut flock);
                flock.save(&tx);
            }
            Ok(self.enqueue(&tx, &job, None))
        };
        self.completed(&self.once(&once, begin).await?).await?;
        Ok(Stopped { flock: flock.to_string() })
    }
}

pub async fn run(runner: &Runner, halt: Halt) -> Result<()> {
    runner.lock().await?;
    vms::halt(runner, halt).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.set_mode(None);
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}
