//! The peer that an import goes to, as it stood when that began.

use crate::client::{Client, NoPeer};
use crate::files::bases::take_turn;
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::Result;
use driftline_node::Folder;
use driftline_node::ids::RunTag;
use driftline_node::problem::{Code, Problem};
use std::cell::Cell;
use std::fs::File;
use std::time::{Duration, Instant};

/// How long an import waits for a peer that has stopped under it.
const TIME_TO_RESTART: Duration = Duration::from_secs(30);

pub struct Destination<'a> {
    pub peer: &'a Client,
    pub key: String,
    pub run: Cell<RunTag>,
    pub is_confirmed: bool,
    pub fleet: Fleet,
    /// When it stopped answering, unless a file has been imported since.
    away_since: Cell<Option<Instant>>,
    turn: Option<File>,
}

impl Destination<'_> {
    /// Two files with the same new lines may have no bases in common, and each must see what the other has done.
    pub async fn take_turn<'a>(folder: &Folder, peer: &'a Client) -> Result<Destination<'a>> {
        let turn = crate::platform::open_import_turn(folder)?;
        take_turn(&turn, "another import on this peer")?;
        let fleet = peer.get("/v1/fleet").await?;
        let Status { key, run, confirmed: is_confirmed, .. } = peer.get("/v1/status?members=false").await?;
        Ok(Destination {
            peer,
            key,
            run: Cell::new(run),
            is_confirmed,
            fleet,
            away_since: Cell::new(None),
            turn: Some(turn),
        })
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
            self.run.set(run);
        }
        Ok(is_as_before)
    }

    /// Repeats an `import` that fails because the peer has stopped, once that is back and as it was.
    pub async fn through_restarts<T>(&self, import: impl AsyncFn() -> Result<T>) -> Result<T> {
        loop {
            let error = match import().await {
                Err(error) if is_of_a_restart(&error) => error,
                result => return result.inspect(|_| self.away_since.set(None)),
            };
            let since = self.away_since.get().unwrap_or_else(Instant::now);
            self.away_since.set(Some(since));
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

fn is_of_a_restart(error: &anyhow::Error) -> bool {
    matches!(Problem::code_of(error), Some(Code::Stopping | Code::Joining | Code::RunEnded))
        || error
            .chain()
            .any(|it| it.is::<NoPeer>() || it.is::<hyper::Error>() || it.is::<hyper_util::client::legacy::Error>())
}
