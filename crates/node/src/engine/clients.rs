//! Turns what clients ask into the peer's inputs, and its outputs into their answers.

use super::handle::{Answer, undecided};
use super::subscribers::{SubscriberId, Subscribers, WatchOptions};
use super::supervisor::Supervisor;
use crate::ids::{Ids, RevisionTag, RunTag};
use crate::live::{FromPeer, LiveRequest};
use crate::problem::{Code, Problem};
use driftline_protocol::api::{Known, Reply, Request, RequestId};
use driftline_protocol::ledger::{Denial, Motion};
use driftline_protocol::time::Time;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Clients {
    pub subscribers: Subscribers,
    waiting: FxHashMap<RequestId, Waiter>,
    motions: FxHashMap<RequestId, Answer<()>>,
    /// Those that would restore the council.
    restorations: Vec<RequestId>,
    leaving: Vec<Leaving>,
    requests: u64,
    /// Whether the peer has been asked something since it was last polled.
    pub have_asked: bool,
    pub saved_edits: u64,
}

/// An unwatch that waits for its socket's earlier edits, whose changes are still owed.
struct Leaving {
    subscriber: SubscriberId,
    doc: Arc<str>,
    /// The last request that came before it.
    after: RequestId,
    _done: Option<oneshot::Sender<()>>,
}

pub enum Waiter {
    Caller(Answer<Reply>),
    /// A caller who only reads this document, and so can be served by another peer if this one fails.
    Reader(Arc<str>, Answer<Reply>),
    Watcher {
        subscriber: SubscriberId,
        doc: Arc<str>,
        options: WatchOptions,
        lacks: Vec<Ids>,
        _done: Option<oneshot::Sender<()>>,
    },
    Editor {
        subscriber: SubscriberId,
        doc: Arc<str>,
        id: String,
    },
    Nobody,
}

impl Clients {
    pub fn request(&mut self, supervisor: &mut Supervisor, now: Time, request: Request, waiter: Waiter) {
        let id = self.next_id();
        let editor = if let Waiter::Editor { subscriber, .. } = waiter { Some(subscriber) } else { None };
        self.waiting.insert(id, waiter);
        self.have_asked = true;
        if let Err(problem) = supervisor.handle_request(now, id, request) {
            self.reply(supervisor, now, id, Err(problem));
            // The disk has no room for this edit alone, and the socket's next one may rest on it.
            if let Some(editor) = editor.filter(|_| supervisor.takes_edits()) {
                let watches = self.subscribers.dismiss(editor);
                self.unwatch(supervisor, now, watches);
            }
        }
    }

    pub fn submit(&mut self, supervisor: &mut Supervisor, now: Time, motion: Motion, answer: Answer<()>) {
        let id = self.next_id();
        match supervisor.working() {
            Ok(peer) => {
                self.restorations.extend(matches!(motion, Motion::Restore { .. }).then_some(id));
                peer.submit(now, id, motion);
                self.motions.insert(id, answer);
            }
            Err(problem) => drop(answer.send(Err(problem))),
        }
    }

    pub fn is_restoring(&mut self) -> bool {
        self.restorations.retain(|id| self.motions.contains_key(id));
        !self.restorations.is_empty()
    }

    pub fn refuse_restoring(&mut self, supervisor: &mut Supervisor, problem: &Problem) {
        for (id, answer) in self.motions.extract_if(|id, _| self.restorations.contains(id)) {
            supervisor.working().into_iter().for_each(|peer| peer.retract(id));
            let _ = answer.send(Err(problem.clone()));
        }
    }

    pub fn live_request(
        &mut self,
        supervisor: &mut Supervisor,
        now: Time,
        subscriber: SubscriberId,
        (doc, request): (Arc<str>, LiveRequest),
        done: Option<oneshot::Sender<()>>,
    ) {
        // Its socket is closing. An edit taken now could overtake one that failed with the last peer.
        if !self.subscribers.contains(subscriber) {
            return;
        }
        let editor = |id: &String| Waiter::Editor { subscriber, doc: doc.clone(), id: id.clone() };
        // A socket goes on with the document that it watches, whatever that is called by now.
        let watched = self.subscribers.identity_of(subscriber, &doc).unwrap_or_else(|| doc.clone());
        let (waiter, request) = match request {
            LiveRequest::Watch { open, runs, expects, even_if_old } => {
                // Asked before the text is read, so that whatever is not named here has had its effect on that text.
                let mut lacks = expects.unwrap_or_default();
                lacks.retain(|ids| !supervisor.shows(&watched, ids.0));
                let options = WatchOptions { open: open.unwrap_or(true), runs: runs.unwrap_or(false) };
                // One that watches already is told every change, and must not lose its text for asking again.
                let watch = if even_if_old == Some(true) || self.subscribers.identity_of(subscriber, &doc).is_some() {
                    Request::Watch { doc: watched, open: options.open }
                } else {
                    Request::ReadAndWatch { doc: watched, open: options.open }
                };
                (Waiter::Watcher { subscriber, doc, options, lacks, _done: done }, watch)
            }
            LiveRequest::Unwatch => {
                self.leaving.push(Leaving { subscriber, doc, after: RequestId(self.requests), _done: done });
                return self.let_leave(supervisor, now);
            }
            LiveRequest::Ping => return self.subscribers.repeat_state(subscriber, &doc),
            LiveRequest::Edit { id, base, run, patches, passages, undo } => {
                let (base, patches) = (base.map(|base| base.0), patches.into_iter().map(Into::into).collect());
                let editor = editor(&id);
                let passages = passages.map(|all| Vec::from_iter(all.into_iter().map(Into::into)));
                let request = match base.zip(passages) {
                    late if undo == Some(true) => {
                        let passages = late.map(|(_, passages)| passages).unwrap_or_default();
                        Request::Undo { doc: watched, id, base, patches, passages }
                    }
                    Some((base, passages)) => Request::LateEdit { doc: watched, id, base, patches, passages },
                    None => Request::Edit { doc: watched, id, base, patches },
                };
                (editor, request.in_run(run.map(|run| run.0)))
            }
            LiveRequest::Append { id, run, text } => {
                (editor(&id), Request::Append { doc: watched, id, text }.in_run(run.map(|run| run.0)))
            }
            LiveRequest::Recall { id, run } => {
                (editor(&id), Request::Recall { doc: watched, id }.in_run(run.map(|run| run.0)))
            }
            LiveRequest::Await { ids, tag } => {
                if let Err(problem) = self.subscribers.await_edit(subscriber, watched, ids.0, tag) {
                    self.subscribers.tell(subscriber, &FromPeer::error(Some(doc), None, problem));
                }
                return;
            }
        };
        self.request(supervisor, now, request, waiter);
    }

    pub fn reply(&mut self, supervisor: &mut Supervisor, now: Time, id: RequestId, result: Result<Reply, Problem>) {
        self.saved_edits += u64::from(matches!(result, Ok(Reply::Saved { .. })));
        let (subscriber, message) = match (self.waiting.remove(&id), result) {
            (Some(Waiter::Caller(answer) | Waiter::Reader(_, answer)), result) => return drop(answer.send(result)),
            (
                Some(Waiter::Watcher { subscriber, doc, options, lacks, .. }),
                Ok(Reply::Text { doc: Known { name, identity, .. }, text, revision, markers, confirmed, run, runs }),
            ) => {
                let replaced = self.subscribers.watch(subscriber, doc.clone(), identity.clone(), options);
                self.unwatch(supervisor, now, replaced);
                let runs = options.runs.then(|| runs.into_iter().map(Ids).collect());
                (
                    subscriber,
                    FromPeer::Text {
                        doc,
                        name,
                        identity,
                        text,
                        version: RevisionTag(revision),
                        confirmed,
                        markers,
                        run: RunTag(run),
                        runs,
                        lacks,
                    },
                )
            }
            (Some(Waiter::Editor { subscriber, doc, id }), Ok(Reply::Saved { revision, ids, maybe_saved_before })) => {
                self.subscribers.note_saved(subscriber, &doc, ids);
                (
                    subscriber,
                    FromPeer::Saved { doc, id, version: RevisionTag(revision), ids: Ids(ids), maybe_saved_before },
                )
            }
            (Some(Waiter::Watcher { subscriber, doc, .. }), Err(problem)) => {
                (subscriber, FromPeer::error(Some(doc), None, problem))
            }
            (Some(Waiter::Editor { subscriber, doc, id }), Err(problem)) => {
                (subscriber, FromPeer::error(Some(doc), Some(id), problem))
            }
            _ => return,
        };
        self.subscribers.tell(subscriber, &message);
        self.let_leave(supervisor, now);
    }

    fn let_leave(&mut self, supervisor: &mut Supervisor, now: Time) {
        for leaving in std::mem::take(&mut self.leaving) {
            let mut earlier = self.waiting.iter().filter(|(id, _)| **id <= leaving.after).map(|(_, waiter)| waiter);
            if earlier.any(|it| matches!(it, Waiter::Editor { subscriber, .. } if *subscriber == leaving.subscriber)) {
                self.leaving.push(leaving);
            } else {
                let unwatch = self.subscribers.unwatch(leaving.subscriber, leaving.doc);
                self.unwatch(supervisor, now, unwatch);
            }
        }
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
    pub fn sweep(&mut self, supervisor: &mut Supervisor, now: Time) {
        let unwatches = self.subscribers.sweep(std::time::Instant::now());
        self.unwatch(supervisor, now, unwatches);
        for (id, _) in self.motions.extract_if(|_, answer| answer.is_closed()) {
            supervisor.working().into_iter().for_each(|peer| peer.retract(id));
        }
    }

    /// The peer is gone, and will answer nothing that it was asked.
    pub fn abandon(&mut self, supervisor: &mut Supervisor, now: Time, problem: &Problem) {
        let mut waiting: Vec<_> = self.waiting.keys().copied().collect();
        waiting.sort();
        for id in waiting {
            match self.waiting.remove(&id) {
                // Once only, or a stand-in that keeps failing would be asked without end.
                Some(Waiter::Reader(doc, answer)) => {
                    self.request(supervisor, now, Request::Read { doc }, Waiter::Caller(answer))
                }
                waiter => {
                    self.waiting.extend(waiter.map(|waiter| (id, waiter)));
                    self.reply(supervisor, now, id, Err(problem.clone()));
                }
            }
        }
        self.motions.drain().for_each(|(_, answer)| drop(answer.send(Err(undecided(problem)))));
        self.subscribers.clear();
    }

    /// Closes every socket, though the peer lives on. It still answers all that it was asked.
    pub fn dismiss_subscribers(&mut self, supervisor: &mut Supervisor, now: Time) {
        let unwatches = self.subscribers.clear();
        self.unwatch(supervisor, now, unwatches);
    }

    fn unwatch(&mut self, supervisor: &mut Supervisor, now: Time, requests: impl IntoIterator<Item = Request>) {
        requests.into_iter().for_each(|request| self.request(supervisor, now, request, Waiter::Nobody));
    }

    fn next_id(&mut self) -> RequestId {
        self.requests += 1;
        RequestId(self.requests)
    }
}
