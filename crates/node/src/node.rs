//! A running peer, for a program that embeds one.

use crate::engine::{Engine, Handle, Inbox, Outbox};
use crate::folder::{Folder, Lock};
use crate::ids::{Ids, Patch, RevisionTag};
use crate::live::{FromPeer, LiveRequest};
use crate::problem::Problem;
use crate::random;
use crate::ticket::Ticket;
use anyhow::{Context, Result, anyhow};
use driftline_protocol::api::{Reply, Request};
use driftline_protocol::identity::Invitation;
use driftline_protocol::ledger::Motion;
use driftline_protocol::ledger::Rights;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::runtime;
use tokio::sync::oneshot;

/// A peer on a thread of its own. Its methods work under any async runtime.
///
/// Dropping it stops the peer cleanly, and waits for that.
pub struct Node {
    engine: Handle,
    /// The engine stops when the sender is dropped.
    running: Option<(oneshot::Sender<()>, JoinHandle<Result<()>>)>,
    _lock: Lock,
}

/// A document's text at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Text {
    /// All of it.
    pub text: String,
    /// What to give [`Node::edit`] as the base of patches to this text.
    pub version: RevisionTag,
    /// False from a start until this peer has caught up with another member. Until then the text may be old.
    pub confirmed: bool,
}

/// What happens to one document, from the call to [`Node::watch`] until this is dropped.
pub struct Watch(Inbox);

impl Node {
    /// Runs the peer in `folder`, which [`found_fleet`](crate::found_fleet) or [`Folder::join`] has made. It fails if
    /// another is running there, or the address in its settings is taken.
    pub fn start(folder: &Folder) -> Result<Node> {
        let _lock = folder.prepare_to_run()?;
        let (folder, settings) = (folder.clone(), folder.settings()?);
        let ((opened, handle), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
        let run = async move {
            let (engine, handle) = Engine::open(&folder, &settings, 1.0, None)?;
            let _ = opened.send(handle);
            engine.run(async { _ = stopped.await }).await
        };
        let thread = thread::Builder::new()
            .name("driftline".into())
            .spawn(|| runtime::Builder::new_current_thread().enable_all().build()?.block_on(run))?;
        match handle.recv() {
            Ok(engine) => Ok(Node { engine, running: Some((stop, thread)), _lock }),
            Err(_) => outcome_of(thread).and(Err(anyhow!("the peer stopped as it started"))),
        }
    }

    /// Creates an empty document, unless there is one of that name.
    pub async fn create(&self, doc: &str) -> Result<(), Problem> {
        self.engine.request(Request::Create { doc: doc.into() }).await.map(drop)
    }

    /// This peer's text, whether or not it is in contact with others.
    pub async fn read(&self, doc: &str) -> Result<Text, Problem> {
        match self.engine.request(Request::Read { doc: doc.into() }).await? {
            Reply::Text { text, revision, confirmed, .. } => {
                Ok(Text { text, version: RevisionTag(revision), confirmed })
            }
            other => unreachable!("a read was answered with {other:?}"),
        }
    }

    /// Applies `patches`, all or none, and returns once they are on disk. Their positions are those of the text `base`,
    /// whatever others have changed since. A retry with the same `id` within 24 hours takes effect once.
    pub async fn edit(
        &self,
        doc: &str,
        id: &str,
        base: RevisionTag,
        patches: Vec<Patch>,
    ) -> Result<(RevisionTag, Ids), Problem> {
        let patches = patches.into_iter().map(Into::into).collect();
        self.engine.save(Request::Edit { doc: doc.into(), id: id.into(), base: Some(base.0), patches }).await
    }

    /// Like [`Node::edit`], and adds `text` at the end.
    pub async fn append(&self, doc: &str, id: &str, text: &str) -> Result<(RevisionTag, Ids), Problem> {
        self.engine.save(Request::Append { doc: doc.into(), id: id.into(), text: text.into() }).await
    }

    /// Follows a document, which also makes it the first to catch up after an outage.
    pub async fn watch(&self, doc: &str) -> Result<Watch, Problem> {
        let (outbox, inbox) = Outbox::new();
        let watch = LiveRequest::Watch { open: Some(true), runs: None, expects: None, even_if_old: None };
        self.engine.live_request(self.engine.subscribe(outbox).await?, doc.into(), watch).await;
        Ok(Watch(inbox))
    }

    /// A ticket with which one more peer can [join](Folder::join) before `expires` has passed. Only an operator may ask.
    /// The answer waits for the fleet's council, unless that is out of reach.
    pub async fn invite(&self, expires: Duration) -> Result<Ticket, Problem> {
        let invitation = Invitation(random());
        let asked = self.engine.inspect(|node| Ok(node.clock.wall())).await?;
        self.engine
            .submit(Motion::Invite { ticket: invitation.into(), uses: 1, asked, expires, rights: Rights::Write })
            .await?;
        self.engine.inspect(move |node| node.ticket(invitation)).await
    }

    /// For all that the methods above leave out, such as the fleet's state and an operator's other requests.
    pub fn engine(&self) -> &Handle {
        &self.engine
    }

    /// Like dropping it, and says if anything went wrong. All that was saved is safe even then.
    pub fn stop(mut self) -> Result<()> {
        self.stop_and_wait()
    }

    fn stop_and_wait(&mut self) -> Result<()> {
        let Some((stop, thread)) = self.running.take() else { return Ok(()) };
        drop(stop);
        outcome_of(thread)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.stop_and_wait();
    }
}

fn outcome_of(thread: JoinHandle<Result<()>>) -> Result<()> {
    thread.join().ok().context("this is a bug in Driftline; all that was saved is safe, so start it again")?
}

impl Watch {
    /// First the whole text, then each change in order, and the document's state whenever that differs. None once the
    /// peer has stopped or reopened its disk, or this is 64 MiB behind: then watch again.
    pub async fn next(&mut self) -> Option<FromPeer> {
        let (json, _) = self.0.messages.recv().await?;
        Some(serde_json::from_slice(&json).expect("the engine wrote it"))
    }
}
