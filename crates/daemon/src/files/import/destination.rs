//! The peer that an import goes to, as it stood when that began.

use crate::client::{Client, NoPeer};
use crate::files::bases::take_turn;
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::Result;
use driftline_node::Folder;
use driftline_node::ids::RunTag;
use driftline_node::problem::{Code, Problem};
use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long an import waits for a peer that has stopped under it.
const TIME_TO_RESTART: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Destination<'a> {
    pub peer: &'a Client,
    pub key: String,
    run: Arc<Mutex<RunTag>>,
    pub is_confirmed: bool,
    pub fleet: Arc<Fleet>,
    /// The names of the documents that it cannot read.
    pub damaged: Arc<[String]>,
    /// When it stopped answering, unless a file has been imported since.
    away_since: Arc<Mutex<Option<Instant>>>,
    turn: Option<Arc<File>>,
}

impl Destination<'_> {
    /// Two files with the same new lines may have no bases in common, and each must see what the other has done.
    pub async fn take_turn<'a>(folder: &Folder, peer: &'a Client) -> Result<Destination<'a>> {
        let turn = crate::platform::open_import_turn(folder)?;
        take_turn(&turn, "another import on this peer")?;
        let fleet = Arc::new(peer.get("/v1/fleet").await?);
        let Status { key, run, confirmed: is_confirmed, damaged, .. } = peer.get("/v1/status?members=false").await?;
        Ok(Destination {
            peer,
            key,
            run: Arc::new(run.into()),
            is_confirmed,
            fleet,
            damaged: damaged.into(),
            away_since: Arc::default(),
            turn: Some(turn.into()),
        })
    }

    /// For another thread.
    pub fn by_way_of<'a>(&'a self, peer: &'a Client) -> Destination<'a> {
        Destination { peer, ..self.clone() }
    }

    pub fn run(&self) -> RunTag {
        *lock(&self.run)
    }

    pub fn without_its_turn(mut self) -> Self {
        self.turn.take();
        self
    }

    /// Whether a request was refused only because the peer has slept or started again since. If so, takes its new run.
    pub async fn has_new_run(&self, error: &anyhow::Error) -> Result<bool> {
        if !error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::RunEnded && !it.maybe_saved_before) {
            return Ok(false);
        }
        self.is_as_before().await
    }

    /// What was decided of this peer at the start does not hold for one that has to catch up first.
    async fn is_as_before(&self) -> Result<bool> {
        let Status { key, run, confirmed, .. } = self.peer.get("/v1/status?members=false").await?;
        let is_as_before = key == self.key && confirmed >= self.is_confirmed;
        if is_as_before {
            *lock(&self.run) = run;
        }
        Ok(is_as_before)
    }

    /// Repeats an `import` that fails because the peer has stopped, once that is back and as it was.
    pub async fn through_restarts<T>(&self, import: impl AsyncFn() -> Result<T>) -> Result<T> {
        loop {
            let error = match import().await {
                Err(error) if is_of_a_restart(&error) => error,
                result => return result.inspect(|_| *lock(&self.away_since) = None),
            };
            let since = *lock(&self.away_since).get_or_insert_with(Instant::now);
            loop {
                if since.elapsed() > TIME_TO_RESTART {
                    return Err(error);
                }
                tokio::time::sleep(crate::files::stamp::PAUSE).await;
                if self.is_as_before().await.unwrap_or(false) {
                    break;
                }
            }
        }
    }

    /// The fleet has members at other sites, and none of them is in contact.
    pub fn is_cut_off(&self) -> bool {
        let members = self.fleet.members.iter().filter(|it| !it.standing.is_final());
        let site = members.clone().find(|it| it.key == self.key).map(|it| &it.site);
        let mut elsewhere = members.filter(|it| Some(&it.site) != site).peekable();
        elsewhere.peek().is_some() && !elsewhere.any(|it| it.in_contact)
    }

    /// Then no edit that it lacks can come from anywhere.
    pub fn is_whole_fleet(&self) -> bool {
        self.fleet.members.len() == 1 && self.is_confirmed
    }
}

fn lock<T>(it: &Mutex<T>) -> MutexGuard<'_, T> {
    it.lock().expect("nothing panics with it")
}

fn is_of_a_restart(error: &anyhow::Error) -> bool {
    matches!(Problem::code_of(error), Some(Code::Stopping | Code::Joining | Code::RunEnded))
        || error
            .chain()
            .any(|it| it.is::<NoPeer>() || it.is::<hyper::Error>() || it.is::<hyper_util::client::legacy::Error>())
}
