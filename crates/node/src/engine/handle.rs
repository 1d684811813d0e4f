//! How clients' tasks reach the engine.

use super::NodeView;
use super::outbox::Outbox;
use super::pipeline::Pipeline;
use super::subscribers::SubscriberId;
use crate::bill::Order;
use crate::ids::{Ids, RevisionTag};
use crate::live::{FromPeer, LiveRequest};
use crate::problem::{Code, Problem};
use driftline_protocol::ListCursor;
use driftline_protocol::api::{Reply, Request};
use driftline_protocol::ledger::Motion;
use driftline_protocol::network::background::Pipe;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot, watch};

pub type Answer<T> = oneshot::Sender<Result<T, Problem>>;

/// Looks at the peer, and returns what hands over its findings. That is called only if no read failed meanwhile.
pub type Look = Box<dyn FnOnce(Result<&mut NodeView, Problem>) -> Findings + Send>;
pub type Findings = Box<dyn FnOnce() + Send>;

/// It is made only of what is on disk, so a sync that fails leaves it to the stand-in.
pub struct Inspection {
    pub look: Look,
    /// Otherwise it waits only for promises, and asks for no sync.
    pub shows_text: bool,
}

pub enum Command {
    Request(Request, Answer<Reply>),
    /// Retracted once nobody waits for the answer.
    Submit(Motion, Answer<()>),
    Inspect(Inspection),
    Subscribe(Outbox, Answer<SubscriberId>),
    /// The subscriber's next request about this document is to wait until the last field is dropped.
    Live(SubscriberId, Arc<str>, LiveRequest, Option<oneshot::Sender<()>>),
    Refuse(SubscriberId, FromPeer),
    RuleTheLink(Order, Answer<()>),
    FollowTables(Answer<watch::Receiver<u64>>),
    FollowTheList(Answer<watch::Receiver<ListCursor>>),
    SendInBackground(Vec<(Pipe, Vec<u8>)>),
    SetWallOffset(i64, Answer<()>),
}

/// When the engine has too much to do, callers wait.
#[derive(Clone)]
pub struct Handle(pub(super) mpsc::Sender<Command>);

impl Handle {
    /// Returns once all that the answer rests on is on disk.
    pub async fn request(&self, request: Request) -> Result<Reply, Problem> {
        self.ask(|answer| Command::Request(request, answer)).await
    }

    /// Asks for an edit or an append, and returns the version that it made and its ids.
    pub async fn save(&self, edit: Request) -> Result<(RevisionTag, Ids), Problem> {
        match self.request(edit).await? {
            Reply::Saved { revision, ids, .. } => Ok((RevisionTag(revision), Ids(ids))),
            other => unreachable!("an edit was answered with {other:?}"),
        }
    }

    /// Returns once the council has decided.
    pub async fn submit(&self, motion: Motion) -> Result<(), Problem> {
        self.ask_or(|answer| Command::Submit(motion, answer), |problem| undecided(&problem)).await
    }

    /// The peer stands still meanwhile, so `look` must be quick. All that it sees is on disk.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut NodeView) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        self.look(true, look).await
    }

    /// The same for a `look` that shows no text. It costs no sync, and may count others' edits that a crash would lose.
    pub async fn glance<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut NodeView) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        self.look(false, look).await
    }

    async fn look<T: Send + 'static>(
        &self,
        shows_text: bool,
        look: impl FnOnce(&mut NodeView) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        self.ask(|answer| {
            let look: Look = Box::new(move |node| {
                let findings = node.and_then(look);
                Box::new(move || drop(answer.send(findings)))
            });
            Command::Inspect(Inspection { look, shows_text })
        })
        .await
    }

    /// The engine forgets the subscriber once the other end of its outbox is dropped.
    pub async fn subscribe(&self, outbox: Outbox) -> Result<SubscriberId, Problem> {
        self.ask(|answer| Command::Subscribe(outbox, answer)).await
    }

    /// Whatever comes of it goes to the subscriber's outbox. A watch or an unwatch has taken effect when this returns.
    pub async fn live_request(&self, subscriber: SubscriberId, doc: Arc<str>, request: LiveRequest) {
        let mut pipeline = Pipeline::new(self, subscriber);
        pipeline.send(doc.clone(), request).await;
        pipeline.settle(&doc).await;
    }

    /// Tells a subscriber why its message was not passed on.
    pub async fn refuse(&self, subscriber: SubscriberId, error: FromPeer) {
        let _ = self.0.send(Command::Refuse(subscriber, error)).await;
    }

    /// Changes the budget, the schedule or the pause of this peer's whole site.
    pub async fn rule_the_link(&self, order: Order) -> Result<(), Problem> {
        self.ask(|answer| Command::RuleTheLink(order, answer)).await
    }

    /// A number that changes whenever any table does, and is zero while there is none. To read the tables,
    /// [inspect](Handle::inspect) the peer with [`Tables`](driftline_protocol::Tables).
    pub async fn follow_tables(&self) -> Result<watch::Receiver<u64>, Problem> {
        self.ask(Command::FollowTables).await
    }

    /// Changes whenever a document does, or comes, goes or is renamed. To learn which, [inspect](Handle::inspect) the peer
    /// with [`Listed`](driftline_protocol::Listed).
    pub async fn follow_the_list(&self) -> Result<watch::Receiver<ListCursor>, Problem> {
        self.ask(Command::FollowTheList).await
    }

    /// For the [listener](super::Engine::listen_in_background), which hears when each has left.
    pub async fn send_in_background(&self, messages: Vec<(Pipe, Vec<u8>)>) {
        let _ = self.0.send(Command::SendInBackground(messages)).await;
    }

    /// Sets the peer's wall clock wrong by so much, for tests.
    pub async fn set_wall_offset(&self, seconds: i64) -> Result<(), Problem> {
        self.ask(|answer| Command::SetWallOffset(seconds, answer)).await
    }

    async fn ask<T>(&self, command: impl FnOnce(Answer<T>) -> Command) -> Result<T, Problem> {
        self.ask_or(command, |problem| problem).await
    }

    async fn ask_or<T>(
        &self,
        command: impl FnOnce(Answer<T>) -> Command,
        unanswered: impl FnOnce(Problem) -> Problem,
    ) -> Result<T, Problem> {
        let (answer, answered) = oneshot::channel();
        let _ = self.0.send(command(answer)).await;
        answered.await.unwrap_or_else(|_| {
            Err(unanswered(match self.0.is_closed() {
                true => Code::Stopping.because("this peer is stopping"),
                false => Code::DiskFailed.because("the disk failed while this was being read; ask again"),
            }))
        })
    }
}

/// The answer to a motion that may have left this peer before `problem` came. A rejection would say that nothing changes.
pub fn undecided(problem: &Problem) -> Problem {
    Code::Undecided.because(format!("the council has not answered, though it may still agree; {}", problem.detail))
}
