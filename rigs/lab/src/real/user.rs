//! The user at one peer: keeps documents open and types in them, over one live socket. It does no I/O itself.
//!
//! It knows a text only from what the socket has said, so each edit names the version that it was made in.

use super::recorder::Recorder;
use crate::check::{Ask, Mirror, edit_id};
use crate::load::{KEYSTROKE_GAP, Keystroke, Load, Reopen, Run, Typist};
use driftline_node::ids::{RevisionTag, RunTag};
use driftline_node::live::{FromClient, LiveRequest};
use driftline_node::problem::Code;
use driftline_protocol::api::Rejection;
use driftline_protocol::time::Time;
use driftline_text::Splice;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Otherwise the edits that wait in the socket would be a load that goes on long after the scenario's has ended.
const MOST_AHEAD_IN_AN_OVERLOAD: usize = 200;

struct Text {
    mirror: Mirror,
    length: usize,
    version: RevisionTag,
}

/// A document that is open, or being typed in.
#[derive(Default)]
struct Window {
    is_open: bool,
    text: Option<Text>,
    /// Each `watch` is answered with the whole text.
    texts_due: usize,
}

struct Typing {
    run: Run,
    name: Arc<str>,
    /// None until the text has come.
    typist: Option<Typist>,
    due: Time,
    /// The number of its newest patch, which the cursor follows.
    newest: Option<u64>,
}

pub struct Unanswered {
    pub number: u64,
    pub doc: usize,
    message: FromClient,
}

pub struct User<'a> {
    load: &'a Load,
    load_ends: Time,
    runs: VecDeque<Run>,
    reopens: VecDeque<Reopen>,
    windows: BTreeMap<Arc<str>, Window>,
    typing: Vec<Typing>,
    /// By the edit's id.
    unanswered: BTreeMap<String, Unanswered>,
    /// How many of those each document has. An overloaded peer leaves too many to go through at every message.
    answers_due: FxHashMap<Arc<str>, usize>,
    pub outbox: Vec<FromClient>,
    /// As the peer last named it, unless edits are to be bare.
    peer_run: Option<RunTag>,
    /// Appends that an ended run did not save. They go again when a text names the next.
    to_send_again: Vec<String>,
}

impl<'a> User<'a> {
    /// It knows nothing of what was due before `from`.
    pub fn new(load: &'a Load, peer: usize, from: Time, load_ends: Time) -> User<'a> {
        let open = |doc| (load.name(doc).into(), Window { is_open: true, ..Window::default() });
        User {
            load,
            load_ends,
            runs: load.runs.iter().filter(|run| run.author == peer && run.at >= from).copied().collect(),
            reopens: load.opens.changes(peer).into_iter().filter(|reopen| reopen.at > from).collect(),
            windows: load.opens.at(peer, from).map(open).collect(),
            typing: Vec::new(),
            unanswered: BTreeMap::new(),
            answers_due: FxHashMap::default(),
            outbox: Vec::new(),
            peer_run: None,
            to_send_again: Vec::new(),
        }
    }

    /// On a new socket. Edits that were not answered go again, under the same ids.
    pub fn begin(&mut self) {
        self.end_runs();
        self.windows.retain(|_, window| window.is_open);
        self.windows.values_mut().for_each(|window| (window.text, window.texts_due) = (None, 0));
        self.outbox = self.unanswered.values().map(|edit| edit.message.clone()).collect();
        self.ask_for_texts(false);
    }

    pub fn end_runs(&mut self) {
        self.typing.clear();
    }

    /// The disk that would have known a retry from a new edit is gone.
    pub fn give_up_edits(&mut self) {
        self.unanswered.clear();
        self.answers_due.clear();
    }

    /// Asks for the texts that it lacks, as while the peer is joining. Or for them `all`, to check its mirrors.
    pub fn ask_for_texts(&mut self, all: bool) {
        for (name, window) in &mut self.windows {
            if all || window.text.is_none() && window.texts_due == 0 {
                self.outbox.push(window.watch(name));
            }
        }
    }

    pub fn is_due_texts(&self) -> bool {
        self.windows.values().any(|window| window.texts_due > 0)
    }

    pub fn deadline(&self) -> Time {
        let keystrokes = self.typing.iter().filter(|typing| typing.typist.is_some()).map(|typing| typing.due);
        let others = [self.runs.front().map(|run| run.at), self.reopens.front().map(|reopen| reopen.at)];
        keystrokes.chain(others.into_iter().flatten()).min().unwrap_or(Time::NEVER)
    }

    /// Does what is due. Runs are turned away unless the peer `is_there`.
    pub fn advance(&mut self, now: Time, is_there: bool, recorder: &mut Recorder) {
        while let Some(Reopen { closes, opens, .. }) = self.reopens.pop_front_if(|reopen| reopen.at <= now) {
            for (doc, is_open) in [(closes, false), (opens, true)] {
                let name: Arc<str> = self.load.name(doc).into();
                let window = self.windows.entry(name.clone()).or_default();
                window.is_open = is_open;
                self.outbox.push(window.watch(&name));
            }
        }
        while let Some(run) = self.runs.pop_front_if(|run| run.at <= now) {
            if !is_there || self.load.may_overload() && self.unanswered.len() > MOST_AHEAD_IN_AN_OVERLOAD {
                recorder.turned_away(run.edits);
                continue;
            }
            let name: Arc<str> = self.load.name(run.doc).into();
            let window = self.windows.entry(name.clone()).or_default();
            let typist = window.text.as_ref().map(|text| Typist::new(self.load, &run, text.length));
            self.typing.push(Typing { run, name, typist, due: run.at, newest: None });
            self.ask_for_texts(false);
        }
        for at in 0..self.typing.len() {
            if self.typing[at].due <= now.min(self.load_ends) {
                self.strike_key(at, now, recorder);
            }
        }
        self.typing
            .retain(|typing| typing.due <= self.load_ends && !typing.typist.as_ref().is_some_and(Typist::is_done));
        self.close_unused();
    }

    fn strike_key(&mut self, at: usize, now: Time, recorder: &mut Recorder) {
        let typing = &mut self.typing[at];
        let Some(keystroke) = typing.typist.as_mut().and_then(|typist| typist.propose(self.load)) else { return };
        typing.due = typing.due + KEYSTROKE_GAP;
        let doc = typing.name.clone();
        let (number, request);
        match keystroke {
            Keystroke::Patch(splice) => {
                let (inserted, deleted) = (splice.inserted.to_string(), splice.deleted);
                number = recorder
                    .ask(now, Ask { doc: doc.clone(), inserted, deleted, replaced: String::new(), has_base: true });
                let base = self.windows[&doc].text.as_ref().map(|text| text.version);
                request = LiveRequest::Edit {
                    id: edit_id(number),
                    base,
                    run: None,
                    patches: vec![splice.into()],
                    passages: None,
                    undo: None,
                };
                typing.newest = Some(number);
            }
            Keystroke::Append(text) => {
                number = recorder.ask(
                    now,
                    Ask {
                        doc: doc.clone(),
                        inserted: text.clone(),
                        deleted: 0,
                        replaced: String::new(),
                        has_base: false,
                    },
                );
                request = LiveRequest::Append { id: edit_id(number), run: self.peer_run, text };
            }
        }
        *self.answers_due.entry(doc.clone()).or_default() += 1;
        let message = FromClient { doc: Some(doc), request };
        self.outbox.push(message.clone());
        self.unanswered.insert(edit_id(number), Unanswered { number, doc: typing.run.doc, message });
    }

    fn close_unused(&mut self) {
        let typed_in: FxHashSet<_> = self.typing.iter().map(|typing| &typing.name).collect();
        let is_unused = |name: &Arc<str>, window: &mut Window| {
            let is_answered = || self.answers_due.get(name).is_none_or(|&due| due == 0);
            !window.is_open && window.texts_due == 0 && !typed_in.contains(name) && is_answered()
        };
        let closed = self.windows.extract_if(.., is_unused);
        self.outbox.extend(closed.map(|(name, _)| FromClient { doc: Some(name), request: LiveRequest::Unwatch }));
    }

    pub fn hear_run(&mut self, present: RunTag) {
        self.peer_run = Some(present);
        for id in self.to_send_again.drain(..) {
            let Some(Unanswered { message, .. }) = self.unanswered.get_mut(&id) else { continue };
            if let LiveRequest::Append { run, .. } = &mut message.request {
                *run = Some(present);
                self.outbox.push(message.clone());
            }
        }
    }

    pub fn hear_text(&mut self, now: Time, doc: &str, text: &str, version: RevisionTag, recorder: &mut Recorder) {
        let Some(window) = self.windows.get_mut(doc) else { return };
        window.texts_due = window.texts_due.saturating_sub(1);
        let (mirror, length) = (Mirror::new(text), text.chars().count());
        if window.text.replace(Text { mirror: mirror.clone(), length, version }).is_some_and(|old| old.mirror != mirror)
        {
            recorder.fail(now, format!("sent changes to {doc} that do not add up to its text"));
        }
        for typing in self.typing.iter_mut().filter(|typing| *typing.name == *doc && typing.typist.is_none()) {
            (typing.typist, typing.due) = (Some(Typist::new(self.load, &typing.run, length)), now);
        }
    }

    /// Fails if this user's own edit landed in another place than it named, though nothing came in between.
    pub fn hear_change(
        &mut self,
        doc: &str,
        version: RevisionTag,
        splices: &[Splice],
        id: Option<&str>,
    ) -> Result<(), String> {
        let Some(text) = self.windows.get_mut(doc).and_then(|window| window.text.as_mut()) else { return Ok(()) };
        let own = id.and_then(|id| self.unanswered.get(id));
        let meant = own.and_then(|edit| match &edit.message.request {
            LiveRequest::Edit { base, patches, .. } => (*base == Some(text.version)).then_some(patches[0].0),
            _ => Some(text.length),
        });
        text.version = version;
        for splice in splices {
            text.mirror.apply(splice);
            text.length = (text.length + splice.inserted.chars().count()).saturating_sub(splice.deleted);
            for typing in self.typing.iter_mut().filter(|typing| *typing.name == *doc) {
                match &mut typing.typist {
                    Some(typist) if own.is_some_and(|edit| Some(edit.number) == typing.newest) => {
                        typist.follow_own(splice)
                    }
                    Some(typist) => typist.follow(splice),
                    None => {}
                }
            }
        }
        match meant {
            Some(meant) if splices.iter().map(|splice| splice.position).min() != Some(meant) => {
                Err(format!("was asked to edit {doc} at {meant}, and made {splices:?}"))
            }
            _ => Ok(()),
        }
    }

    pub fn take_answered(&mut self, id: &str) -> Option<Unanswered> {
        let edit = self.unanswered.remove(id)?;
        *self.answers_due.get_mut(edit.message.doc.as_ref()?)? -= 1;
        Some(edit)
    }

    /// After a `busy`, what it goes on to type could rest on the edit that was refused.
    fn give_up_typing(&mut self, doc: &str, recorder: &mut Recorder) {
        let ended = self.typing.extract_if(.., |typing| *typing.name == *doc && typing.typist.is_some());
        recorder.turned_away(ended.filter_map(|typing| typing.typist).map(|typist| typist.edits_left()).sum());
        if self.answers_due.get(doc) == Some(&0) {
            let name = Arc::from(doc);
            self.outbox.push(self.windows.entry(Arc::clone(&name)).or_default().watch(&name));
        }
    }

    /// Returns false if the error has no excuse.
    pub fn hear_error(&mut self, now: Time, doc: &str, id: Option<&str>, code: Code, recorder: &mut Recorder) -> bool {
        let why = match code {
            // The socket is about to close, and edits will be sent again.
            Code::Stopping => return true,
            Code::RunEnded => {
                self.to_send_again.extend(id.map(String::from));
                let name = Arc::from(doc);
                self.outbox.push(self.windows.entry(Arc::clone(&name)).or_default().watch(&name));
                return true;
            }
            Code::Busy => {
                id.and_then(|id| self.take_answered(id)).inspect(|edit| recorder.put_off(edit.number));
                self.give_up_typing(doc, recorder);
                return false;
            }
            Code::Joining => Rejection::Joining,
            Code::NoSuchDocument => Rejection::NoSuchDocument,
            Code::BaseTooOld => Rejection::BaseTooOld,
            Code::Damaged => Rejection::Damaged,
            _ => return false,
        };
        if let Some(id) = id {
            self.take_answered(id).inspect(|edit| recorder.rejected(now, edit.number, why));
        } else if let Some(window) = self.windows.get_mut(doc) {
            window.texts_due = window.texts_due.saturating_sub(1);
            let waiting = self.typing.extract_if(.., |typing| *typing.name == *doc && typing.typist.is_none());
            recorder.turned_away(waiting.map(|typing| typing.run.edits).sum());
        }
        true
    }
}

impl Window {
    fn watch(&mut self, name: &Arc<str>) -> FromClient {
        self.texts_due += 1;
        FromClient {
            doc: Some(name.clone()),
            request: LiveRequest::Watch {
                open: Some(self.is_open),
                runs: None,
                expects: None,
                even_if_old: Some(true),
            },
        }
    }
}
