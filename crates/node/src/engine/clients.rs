//! Turns what clients ask into the peer's inputs, and its outputs into their answers.

use super::followers::{FollowerId, Followers, Manner};
use super::handle::Answer;
use super::host::Host;
use crate::ids::{Ids, Version};
use crate::live::{FromPeer, Wish};
use crate::problem::{Code, Problem};
use driftline_protocol::api::{Reply, Request, RequestId};
use driftline_protocol::ledger::{Denial, Motion};
use driftline_protocol::time::Time;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Clients {
    pub followers: Followers,
    waiting: FxHashMap<RequestId, Waiter>,
    motions: FxHashMap<RequestId, Answer<()>>,
    requests: u64,
    /// Whether the peer has been asked something since it was last polled.
    pub have_asked: bool,
    pub saved_edits: u64,
}

pub enum Waiter {
    Caller(Answer<Reply>),
    /// A caller who only reads this document, and so can be served by another peer if this one fails.
    Reader(Arc<str>, Answer<Reply>),
    Watcher {
        follower: FollowerId,
        doc: Arc<str>,
        manner: Manner,
        lacks: Vec<Ids>,
        _done: Option<oneshot::Sender<()>>,
    },
    Editor {
        follower: FollowerId,
        doc: Arc<str>,
        id: String,
    },
    Nobody,
}

impl Clients {
    pub fn request(&mut self, host: &mut Host, now: Time, request: Request, waiter: Waiter) {
        let id = self.next_id();
        self.waiting.insert(id, waiter);
        self.have_asked = true;
        if let Err(problem) = host.handle_request(now, id, request) {
            self.reply(host, now, id, Err(problem));
        }
    }

    pub fn submit(&mut self, host: &mut Host, now: Time, motion: Motion, answer: Answer<()>) {
        let id = self.next_id();
        match host.working() {
            Ok(peer) => {
                peer.submit(now, id, motion);
                self.motions.insert(id, answer);
            }
            Err(problem) => drop(answer.send(Err(problem))),
        }
    }

    pub fn wish(
        &mut self,
        host: &mut Host,
        now: Time,
        follower: FollowerId,
        (doc, wish): (Arc<str>, Wish),
        done: Option<oneshot::Sender<()>>,
    ) {
        // Its socket is closing. An edit taken now could overtake one that failed with the last peer.
        if !self.followers.contains(follower) {
            return;
        }
        let editor = |id: &String| Waiter::Editor { follower, doc: doc.clone(), id: id.clone() };
        let (waiter, request) = match wish {
            Wish::Watch { open, runs, expects } => {
                // Asked before the text is read, so that whatever is not named here has had its effect on that text.
                let mut lacks = expects.unwrap_or_default();
                lacks.retain(|ids| !host.shows(&doc, ids.0));
                let manner = Manner { open: open.unwrap_or(true), runs: runs.unwrap_or(false) };
                let watch = Request::Watch { doc: doc.clone(), open: manner.open };
                (Waiter::Watcher { follower, doc, manner, lacks, _done: done }, watch)
            }
            Wish::Unwatch => {
                let unwatch = self.followers.unwatch(follower, doc);
                return self.unwatch(host, now, unwatch);
            }
            Wish::Edit { id, base, patches } => {
                let (base, patches) = (base.map(|base| base.0), patches.into_iter().map(Into::into).collect());
                (editor(&id), Request::Edit { doc, id, base, patches })
            }
            Wish::Append { id, text } => (editor(&id), Request::Append { doc, id, text }),
            Wish::Recall { id } => (editor(&id), Request::Recall { doc, id }),
            Wish::Await { ids, tag } => {
                if let Err(problem) = self.followers.await_edit(follower, doc.clone(), ids.0, tag) {
                    self.followers.tell(follower, &FromPeer::error(Some(doc), None, problem));
                }
                return;
            }
        };
        self.request(host, now, request, waiter);
    }

    pub fn reply(&mut self, host: &mut Host, now: Time, id: RequestId, result: Result<Reply, Problem>) {
        self.saved_edits += u64::from(matches!(result, Ok(Reply::Saved { .. })));
        let (follower, message) = match (self.waiting.remove(&id), result) {
            (Some(Waiter::Caller(answer) | Waiter::Reader(_, answer)), result) => return drop(answer.send(result)),
            (
                Some(Waiter::Watcher { follower, doc, manner, lacks, .. }),
                Ok(Reply::Text { text, revision, markers, confirmed, runs }),
            ) => {
                let replaced = self.followers.watch(follower, doc.clone(), manner);
                self.unwatch(host, now, replaced);
                let runs = manner.runs.then(|| runs.into_iter().map(Ids).collect());
                (follower, FromPeer::Text { doc, text, version: Version(revision), confirmed, markers, runs, lacks })
            }
            (Some(Waiter::Editor { follower, doc, id }), Ok(Reply::Saved { revision, ids })) => {
                self.followers.note_saved(follower, &doc, ids);
                (follower, FromPeer::Saved { doc, id, version: Version(revision), ids: Ids(ids) })
            }
            (Some(Waiter::Watcher { follower, doc, .. }), Err(problem)) => {
                (follower, FromPeer::error(Some(doc), None, problem))
            }
            (Some(Waiter::Editor { follower, doc, id }), Err(problem)) => {
                (follower, FromPeer::error(Some(doc), Some(id), problem))
            }
            _ => return,
        };
        self.followers.tell(follower, &message);
    }

    pub fn decided(&mut self, id: RequestId, result: Result<(), Denial>) {
        if let Some(answer) = self.motions.remove(&id) {
            let _ = answer.send(result.map_err(|denial| match denial {
                Denial::NotOperator => Code::NotOperator.because(denial),
                _ => Code::Denied.because(denial),
            }));
        }
    }

    /// Undoes what was done for clients that have gone.
    pub fn sweep(&mut self, host: &mut Host, now: Time) {
        let unwatches = self.followers.sweep();
        self.unwatch(host, now, unwatches);
        for (id, _) in self.motions.extract_if(|_, answer| answer.is_closed()) {
            host.working().into_iter().for_each(|peer| peer.retract(id));
        }
    }

    /// The peer is gone, and will answer nothing that it was asked.
    pub fn abandon(&mut self, host: &mut Host, now: Time, problem: &Problem) {
        let mut waiting: Vec<_> = self.waiting.keys().copied().collect();
        waiting.sort();
        for id in waiting {
            match self.waiting.remove(&id) {
                // Once only, or a stand-in that keeps failing would be asked without end.
                Some(Waiter::Reader(doc, answer)) => {
                    self.request(host, now, Request::Read { doc }, Waiter::Caller(answer))
                }
                waiter => {
                    self.waiting.extend(waiter.map(|waiter| (id, waiter)));
                    self.reply(host, now, id, Err(problem.clone()));
                }
            }
        }
        self.motions.drain().for_each(|(_, answer)| drop(answer.send(Err(problem.clone()))));
        self.followers.clear();
    }

    fn unwatch(&mut self, host: &mut Host, now: Time, requests: impl IntoIterator<Item = Request>) {
        requests.into_iter().for_each(|request| self.request(host, now, request, Waiter::Nobody));
    }

    fn next_id(&mut self) -> RequestId {
        self.requests += 1;
        RequestId(self.requests)
    }
}
