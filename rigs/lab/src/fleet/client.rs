//! A fleet's clients. Each reads before and after it edits, and holds the peer to what it asked.

use super::{Fleet, Machine, Plan};
use crate::check::{self, Ask, Mirror, Record, edit_id};
use driftline_protocol::Inspector;
use driftline_protocol::api::{Known, Loss, Lost, Output, Rejection, Reply, Request, RequestId, Revision, RunId};
use driftline_protocol::change::{EDIT_BYTES, Index, MAX_NAME_BYTES, TARGET_BYTES};
use driftline_protocol::naming::{pinned, unpinned};
use driftline_protocol::selection::Selection;
use driftline_protocol::time::Time;
use driftline_text::{Span, Splice, Version};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const RETRIES_LAST: Duration = Duration::from_secs(24 * 3600);
const RETRIES_AFTER_HARM: usize = 8;

/// A document as a client read it.
#[derive(Clone, Debug)]
pub struct Reading {
    /// Its identity.
    pub doc: Arc<str>,
    pub text: String,
    pub revision: Revision,
    pub markers: u64,
    pub confirmed: bool,
}

/// An edit that can be sent again.
struct Sent {
    number: u64,
    at: Time,
    request: Request,
    /// The run that it names. Every third edit names one.
    run: Option<RunId>,
    saved_as: Option<Span>,
    /// The changes that the peer made of it, and crashed before it could answer.
    tries: Vec<(Arc<str>, Span)>,
    /// The disk that has its receipt has been lost or damaged since.
    may_be_forgotten: bool,
    doc: Arc<str>,
}

impl Sent {
    fn in_its_run(&self) -> Request {
        self.request.clone().in_run(self.run)
    }

    /// Follows a sending. `lookalikes` are the changes that could pass for it beforehand, such as a document's creation.
    fn note_tries(&mut self, record: &Record, lookalikes: &[(Arc<str>, Span)]) {
        self.tries.extend(record.may_answer(self.number).into_iter().filter(|it| !lookalikes.contains(it)));
    }
}

#[derive(Default)]
pub(super) struct Client {
    /// Each watched document, as the changes have described it, and whether it is open.
    watched: BTreeMap<Arc<str>, (Mirror, bool)>,
    /// Requests under way that a text answers.
    reads: BTreeMap<RequestId, Request>,
    replies: BTreeMap<RequestId, Result<Reply, Rejection>>,
    sent: Vec<Sent>,
    /// Its next call waits for the disk while the fleet goes on. Other calls take no time.
    is_patient: bool,
    /// Damage to its peer may have taken stubs, which that then cannot pass on.
    pub has_lost_stubs: bool,
    /// Its peer has had an old, empty or damaged disk.
    pub has_had_harm: bool,
    /// Since the peer started.
    pub has_seen_a_poll: bool,
    /// Whether the peer has called itself confirmed since it started.
    pub was_confirmed: bool,
    /// How far the peer had read at some recent time, what it held then, and the folders that it has held ever since.
    pub unheard: Option<(Index, Time, Version, Selection)>,
    /// What each document last showed.
    pub shown: BTreeMap<Arc<str>, Version>,
    /// What the peer has withdrawn, and nobody has issued again.
    pub withdrawn: Version,
    /// The watched text as the latest of its own edits left it. Other changes may follow in the same commit.
    after_own_edit: Option<String>,
}

impl Client {
    pub fn hear(&mut self, now: Time, output: &Output, record: &mut Record) {
        // What a client has been shown, its peer may not lose, whatever it says of its syncs.
        if let Output::Changed { ids: Some(ids), .. } = output {
            record.entrust(&Version::from_iter([*ids]));
        }
        match output {
            Output::Changed { doc, splices, edit_id, .. } => match self.watched.get_mut(doc) {
                Some((mirror, _)) => {
                    splices.iter().for_each(|splice| mirror.apply(splice));
                    if edit_id.is_some() {
                        self.after_own_edit = mirror.text();
                    }
                }
                None => record.fail(now, format!("told of a change to {doc}, which nobody watches")),
            },
            Output::Reply { id, result } => {
                match (self.reads.remove(id), result) {
                    (Some(Request::Watch { open, .. }), Ok(Reply::Text { doc, text, .. })) => {
                        self.watched.insert(identity_of(doc), (Mirror::new(text), open));
                    }
                    (Some(Request::Unwatch { doc, .. }), _) => _ = self.watched.remove(&doc),
                    (Some(Request::Read { .. }), Ok(Reply::Text { doc, text, .. })) => {
                        let doc = identity_of(doc);
                        let told = self.watched.get(&doc).map(|(mirror, _)| mirror.text());
                        if let Some(told) = told.filter(|told| told.as_ref() != Some(text)) {
                            record.fail(now, format!("reads {text:?} in {doc}, where its changes made {told:?}"));
                        }
                    }
                    _ => {}
                }
                self.replies.insert(*id, result.clone());
            }
            _ => {}
        }
    }

    /// The peer's process has gone.
    pub fn disconnect(&mut self) {
        *self = Client {
            sent: std::mem::take(&mut self.sent),
            withdrawn: std::mem::take(&mut self.withdrawn),
            has_lost_stubs: self.has_lost_stubs,
            has_had_harm: self.has_had_harm,
            ..Client::default()
        };
    }
}

impl Fleet {
    /// Sends the requests in one batch. There is no answer if the peer is not awake, or crashes over them.
    pub(super) fn call<const N: usize>(
        &mut self,
        peer: usize,
        requests: [&Request; N],
    ) -> Option<[Result<Reply, Rejection>; N]> {
        self.is_awake(peer).then_some(())?;
        let ids = requests.map(|request| {
            let Machine { host, client, .. } = &mut self.machines[peer];
            let id = host.request(self.now, &by_identity(request));
            client.reads.insert(id, request.clone());
            id
        });
        let starts = self.machines[peer].host.starts();
        if std::mem::take(&mut self.machines[peer].client.is_patient) {
            self.poll(peer);
            self.await_client(peer, |client| ids.iter().all(|id| client.replies.contains_key(id)));
        } else {
            self.machines[peer].host.finish_syncs_in_next_poll();
            self.poll(peer);
        }
        let Machine { host, client, .. } = &mut self.machines[peer];
        let replies: Option<Vec<_>> = ids.iter().map(|id| client.replies.remove(id)).collect();
        if replies.is_none() && host.is_running() && host.starts() == starts {
            host.record.fail(self.now, format!("did not answer {requests:?}"));
        }
        replies?.try_into().ok()
    }

    /// Runs to the moment at which the client has heard that, or its peer is gone. Gives up after ten seconds.
    fn await_client(&mut self, peer: usize, has_heard: impl Fn(&Client) -> bool) -> bool {
        let limit = self.now + Duration::from_secs(10);
        while !has_heard(&self.machines[peer].client) && self.is_awake(peer) && self.now < limit {
            self.run_to_the_next_event(limit);
        }
        has_heard(&self.machines[peer].client)
    }

    /// Like [`Fleet::append_to`], but the sync takes its time. Returns at the moment of the answer.
    pub fn append_patiently(&mut self, peer: usize, now: &Reading, text: &str) -> bool {
        self.machines[peer].client.is_patient = self.is_awake(peer);
        self.append_to(peer, now, text)
    }

    /// Runs to the moment at which a watcher of the document is told of this text, and says whether that came soon.
    pub fn await_showing(&mut self, peer: usize, doc: &str, text: &str) -> bool {
        self.await_client(peer, |client| {
            client.watched.get(doc).and_then(|it| it.0.text()).is_some_and(|it| it.contains(text))
        })
    }

    /// None if the peer is not awake, or does not hold the document.
    pub fn read(&mut self, peer: usize, doc: &str) -> Option<Reading> {
        self.finish_syncs(peer);
        if self.is_awake(peer) {
            self.machines[peer].ever_shown.note_sync();
        }
        // Callers edit what they have read, so the read's own poll must bring nothing new.
        while self.is_awake(peer) && self.machines[peer].host.has_finished_job(self.now) {
            self.poll(peer);
        }
        let read_before = self.machines[peer].host.record.read();
        match self.call(peer, [&Request::Read { doc: doc.into() }])? {
            // A lone voter can close it in the very poll that lets the answer out.
            [Ok(Reply::Text { doc: read, .. })] if self.has_given_up(peer, &identity_of(&read)) => {
                if self.setup.fleet_record.closed_at(&identity_of(&read)) <= Some(read_before) {
                    self.machines[peer].host.record.fail(self.now, format!("answers for {doc} with a closed document"));
                }
                None
            }
            // A timer that a slow sync had held up can change the text in the poll that answers.
            [Ok(Reply::Text { doc: read, revision, .. })]
                if self
                    .inspect(peer, |it| it.revision(&identity_of(&read)))
                    .flatten()
                    .is_some_and(|it| it != revision) =>
            {
                self.read(peer, doc)
            }
            [Ok(Reply::Text { doc, text, revision, markers, confirmed, .. })] => {
                Some(Reading { doc: identity_of(&doc), text, revision, markers, confirmed })
            }
            [Err(Rejection::Joining | Rejection::NoSuchDocument)] => None,
            [Err(Rejection::NotHeld)] if self.may_lack(peer, doc) => None,
            [Err(Rejection::Damaged)] if self.machines[peer].is_damaged => None,
            other => {
                self.machines[peer].host.record.fail(self.now, format!("answered a read of {doc} with {other:?}"));
                None
            }
        }
    }

    /// The text of a watched document, as far as its client has been told. Unlike a read, this asks for no sync.
    pub fn watched_text(&self, peer: usize, doc: &str) -> Option<String> {
        self.machines[peer].client.watched.get(doc)?.0.text()
    }

    /// Sends an append to `log`, and waits neither for the answer nor for the disk.
    pub fn send_append(&mut self, peer: usize, text: &str) -> RequestId {
        let (host, doc) = (&mut self.machines[peer].host, Arc::<str>::from(Fleet::LOG));
        let number = host.record.ask(Ask {
            doc: doc.clone(),
            inserted: text.into(),
            deleted: 0,
            replaced: String::new(),
            has_base: false,
        });
        host.request(self.now, &by_identity(&Request::Append { doc, id: edit_id(number), text: text.into() }))
    }

    pub fn is_answered(&self, peer: usize, request: RequestId) -> bool {
        self.machines[peer].client.replies.contains_key(&request)
    }

    pub fn create(&mut self, peer: usize, doc: &str) {
        self.say(format_args!("{peer} creates {doc}"));
        self.call(peer, [&Request::Create { doc: doc.into() }]);
    }

    /// Begins to watch the document, or ends the watch if there is one.
    pub fn toggle_watch(&mut self, peer: usize, doc: &str, open: bool) {
        let request = match self.machines[peer].client.watched.get(doc) {
            Some(&(_, open)) => Request::Unwatch { doc: doc.into(), open },
            None => Request::Watch { doc: doc.into(), open },
        };
        self.say(format_args!("{peer} is asked {request:?}"));
        self.call(peer, [&request]);
    }

    /// Edits the text of `now`, which has just been read. Says whether the edit was saved.
    pub fn edit(&mut self, peer: usize, now: &Reading, patches: Vec<Splice>) -> bool {
        let due = check::apply(&now.text, &patches);
        self.submit(peer, now, None, patches, |text| Some(text) == due.as_deref())
    }

    /// The same, as a restore of an earlier version.
    pub fn restore_version(&mut self, peer: usize, now: &Reading, patches: Vec<Splice>) -> bool {
        let (due, (doc, base)) = (check::apply(&now.text, &patches), (now.doc.clone(), now.revision));
        let ask = ask_of(now, &patches, true);
        self.save(peer, ask, |id| Request::Restore { doc, id, base, patches }, |text| Some(text) == due.as_deref())
    }

    pub fn append_to(&mut self, peer: usize, now: &Reading, text: &str) -> bool {
        let ask =
            Ask { doc: now.doc.clone(), inserted: text.into(), deleted: 0, replaced: String::new(), has_base: false };
        let request = |id| Request::Append { doc: now.doc.clone(), id, text: text.into() };
        self.save(peer, ask, request, |after| after.strip_suffix(text) == Some(&now.text))
    }

    /// Edits the text of an earlier reading. The check needs every character of the document to be different.
    pub fn edit_from(&mut self, peer: usize, base: &Reading, patch: Splice) -> bool {
        let Some(before) = self.read(peer, &base.doc).filter(|it| it.doc == base.doc) else { return false };
        let doomed: Vec<char> = base.text.chars().skip(patch.position).take(patch.deleted).collect();
        let rest = before.text.replace(&doomed[..], "");
        let neighbour = base.text.chars().take(patch.position).last().filter(|&left| rest.contains(left));
        let (inserted, in_place) = (patch.inserted.clone(), String::from_iter(neighbour) + &patch.inserted);
        let is_right = |text: &str| text.contains(&in_place) && text.replacen(inserted.as_str(), "", 1) == rest;
        self.submit(peer, base, Some(base.revision), vec![patch], is_right)
    }

    fn submit(
        &mut self,
        peer: usize,
        on: &Reading,
        base: Option<Revision>,
        patches: Vec<Splice>,
        is_right: impl Fn(&str) -> bool,
    ) -> bool {
        let (ask, doc) = (ask_of(on, &patches, base.is_some()), &on.doc);
        self.save(peer, ask, |id| Request::Edit { doc: doc.clone(), id, base, patches }, is_right)
    }

    fn save(
        &mut self,
        peer: usize,
        ask: Ask,
        request: impl FnOnce(String) -> Request,
        is_right: impl Fn(&str) -> bool,
    ) -> bool {
        let (doc, read) = (ask.doc.clone(), Request::Read { doc: ask.doc.clone() });
        let made_on = doc.clone();
        let number = self.machines[peer].host.record.ask(ask);
        let request = request(edit_id(number));
        let run = self.inspect(peer, |it| it.run()).filter(|_| number.is_multiple_of(3));
        let in_run = request.clone().in_run(run);
        self.machines[peer].client.after_own_edit = None;
        self.say(format_args!("{peer} is asked {in_run:?}"));
        let lookalikes = self.machines[peer].host.record.may_answer(number);
        let replies = if self.machines[peer].client.watched.contains_key(&doc) {
            self.call(peer, [&in_run, &read])
        } else {
            let (watch, unwatch) =
                (Request::Watch { doc: doc.clone(), open: false }, Request::Unwatch { doc, open: false });
            self.call(peer, [&watch, &in_run, &read, &unwatch]).map(|[_, saved, read, _]| [saved, read])
        };

        let Machine { host, client, .. } = &mut self.machines[peer];
        let mut sent = Sent {
            number,
            at: self.now,
            request,
            run,
            saved_as: None,
            tries: Vec::new(),
            may_be_forgotten: false,
            doc: made_on,
        };
        sent.note_tries(&host.record, &lookalikes);
        match replies {
            Some([Ok(Reply::Saved { ids, .. }), _]) => {
                host.record.saved(self.now, number, ids);
                sent.saved_as = Some(ids);
                let after = &client.after_own_edit;
                if !after.as_deref().is_some_and(is_right) {
                    host.record.fail(self.now, format!("was asked {:?}, and made {after:?}", sent.request));
                }
            }
            Some([Err(Rejection::TooLarge), _]) if may_be_too_large(&sent.request, &self.plan) => {
                host.record.outdated(number);
                return false;
            }
            Some([Err(why), _]) => {
                host.record.rejected(self.now, number, &why);
                return false;
            }
            Some([other, _]) => host.record.fail(self.now, format!("answered an edit with {other:?}")),
            None => {}
        }
        let is_saved = sent.saved_as.is_some();
        client.sent.push(sent);
        is_saved
    }

    /// The text as the peer's latest edit left it.
    pub fn after_own_edit(&self, peer: usize) -> Option<&str> {
        self.machines[peer].client.after_own_edit.as_deref()
    }

    /// Sends again each edit that got no answer, and the last that did. Each must take effect once.
    pub fn retry(&mut self, peer: usize) {
        self.poll_for_input(peer);
        let mut all = std::mem::take(&mut self.machines[peer].client.sent);
        // With no receipt, a retry of an edit to a text that has been given up is a new edit.
        all.retain(|Sent { doc, saved_as, may_be_forgotten, .. }| {
            saved_as.is_some() && !may_be_forgotten || !self.has_given_up(peer, doc)
        });
        all.retain(|sent| sent.saved_as.is_none() || self.now - sent.at < RETRIES_LAST);
        let last_saved = all.iter().rfind(|sent| sent.saved_as.is_some()).map(|sent| sent.number);
        all.retain(|sent| sent.may_be_forgotten || sent.saved_as.is_none() || Some(sent.number) == last_saved);
        // A retry can read a damaged slot, and the start that follows can find more damage.
        let had_harm = std::mem::take(&mut self.machines[peer].client.has_had_harm);
        all.retain_mut(|sent| {
            sent.may_be_forgotten |= self.machines[peer].client.has_had_harm;
            if sent.may_be_forgotten {
                return self.retry_forgotten(peer, sent).is_none();
            }
            self.say(format_args!("{peer} is asked again {:?}", sent.request));
            let lookalikes = self.machines[peer].host.record.may_answer(sent.number);
            let mut replies = self.call(peer, [&sent.in_its_run()]);
            if sent.saved_as.is_none() && replies == Some([Err(Rejection::RunEnded)]) {
                sent.run = self.inspect(peer, |it| it.run()).or(sent.run);
                replies = self.call(peer, [&sent.in_its_run()]);
            }
            sent.note_tries(&self.machines[peer].host.record, &lookalikes);
            let Some([reply]) = replies else { return true };
            let has_first_try =
                self.inspect(peer, |it| sent.tries.iter().any(|(doc, ids)| it.shows(doc, *ids))) == Some(true);
            let doc = &sent.doc;
            let is_in_doubt = match sent.saved_as {
                Some(ids) => self.may_be_written_off(peer, doc, ids),
                None => sent.tries.iter().any(|(doc, ids)| self.may_be_written_off(peer, doc, *ids)),
            };
            let is_unreadable = |it: &mut Inspector| {
                sent.saved_as.is_some_and(|ids| is_in_a_write_off(it, doc, ids)) && it.peek(doc).is_err()
            };
            let cannot_look = reply == Err(Rejection::Damaged) && self.inspect(peer, is_unreadable) == Some(true);
            let names_it = |loss: &Loss| matches!(loss.what, Lost::Edit { ids, .. } if Some(ids) == sent.saved_as);
            let is_lost = self.inspect(peer, |it| it.losses().any(names_it)) == Some(true);
            let (may_lack, has_it) = (self.may_lack(peer, doc), self.holds(peer, doc));
            let record = &mut self.machines[peer].host.record;
            match (reply.map_err(|why| record.ground_of(&why).clone()), sent.saved_as) {
                (Err(Rejection::MaybeWrittenOff), _) if is_in_doubt => {}
                (Err(Rejection::Damaged), _) if cannot_look => {}
                (Ok(Reply::Saved { ids, .. }), None) => {
                    record.saved(self.now, sent.number, ids);
                    sent.saved_as = Some(ids);
                }
                (Ok(Reply::Saved { ids, .. }), Some(earlier)) if ids == earlier && !is_lost => {}
                (Err(Rejection::Revoked), None) => {}
                (Err(Rejection::NotHeld), None) if may_lack && !(has_first_try && has_it) => {}
                // The first try went with the crash, and the peer cannot take a new edit just now. It is sent again later.
                (Err(Rejection::Joining | Rejection::NoSuchDocument | Rejection::Damaged), None) if !has_first_try => {}
                (Err(Rejection::OutOfRange | Rejection::BaseTooOld | Rejection::InDoubt(_)), None) => {
                    record.outdated(sent.number);
                    return false;
                }
                (Err(Rejection::TooLarge), None) if may_be_too_large(&sent.request, &self.plan) => {
                    record.outdated(sent.number);
                    return false;
                }
                (reply, _) => record.fail(self.now, format!("answered a retry of {:?} with {reply:?}", sent.request)),
            }
            true
        });
        self.machines[peer].client.sent = all;
        if std::mem::replace(&mut self.machines[peer].client.has_had_harm, had_harm) {
            self.harm_receipts(peer);
        }
    }

    /// Once the peer shows a saved edit again, a retry must be known for one, or else be told that the peer cannot know.
    /// That is allowed only for an edit that left no stub. None if it is too soon to ask.
    ///
    /// The checker needs all characters to differ, so a request that would take effect again is left unsent.
    fn retry_forgotten(&mut self, peer: usize, sent: &Sent) -> Option<()> {
        let (Request::Edit { doc, id, .. } | Request::Append { doc, id, .. }) = &sent.request else { return Some(()) };
        let Some(ids) = sent.saved_as.filter(|_| self.now - sent.at < RETRIES_LAST) else { return Some(()) };
        self.poll_for_input(peer);
        self.inspect(peer, |it| it.shows(doc, ids)).filter(|&shows| shows)?;
        // Its ids are held then, but its text need not be.
        let is_in_doubt = self.inspect(peer, |it| is_in_a_write_off(it, doc, ids))?;
        let names_a_run = sent.run.is_some() || matches!(sent.request, Request::Edit { base: Some(_), .. });
        let may_lack_stub = names_a_run || self.machines.iter().any(|it| it.client.has_lost_stubs);
        self.say(format_args!("{peer} is asked again, after its receipts were harmed, {:?}", sent.request));
        let [mut reply] = self.call(peer, [&Request::Recall { doc: doc.clone(), id: id.clone() }])?;
        if matches!(reply, Ok(_) | Err(Rejection::MaybeWrittenOff | Rejection::EditLost)) || names_a_run {
            [reply] = self.call(peer, [&sent.in_its_run()])?;
        }
        let is_right = match reply.clone().map_err(|why| self.machines[peer].host.record.ground_of(&why).clone()) {
            Ok(Reply::Saved { ids: again, maybe_saved_before, .. }) => again == ids && !maybe_saved_before,
            Err(Rejection::InDoubt(_)) => may_lack_stub || is_in_doubt,
            Err(Rejection::MaybeWrittenOff | Rejection::EditLost) => is_in_doubt,
            Err(Rejection::Joining | Rejection::Damaged | Rejection::Revoked | Rejection::NoSuchDocument) => {
                return None;
            }
            Err(Rejection::NotHeld) if self.may_lack(peer, doc) => return None,
            _ => false,
        };
        if !is_right {
            let what = format!("shows what it saved for {:?}, and answers a retry with {reply:?}", sent.request);
            self.machines[peer].host.record.fail(self.now, what);
        }
        Some(())
    }

    /// Whether a write-off may have taken these ids, and the peer reports a loss that may be in their document.
    fn may_be_written_off(&mut self, peer: usize, doc: &str, ids: Span) -> bool {
        let has_lost = |it: &Inspector| it.losses().any(|loss| loss.doc.as_ref().is_none_or(|name| name == doc));
        self.inspect(peer, |it| has_lost(it) && is_in_a_write_off(it, doc, ids)) == Some(true)
    }

    /// Its clients send nothing again.
    pub fn give_up_retries(&mut self, peer: usize) {
        self.machines[peer].client.sent.clear();
    }

    /// The peer's disk is lost or damaged. Its clients go on to retry their last few edits that were saved.
    pub(super) fn harm_receipts(&mut self, peer: usize) {
        self.machines[peer].client.has_had_harm = true;
        let sent = &mut self.machines[peer].client.sent;
        sent.retain(|sent| sent.saved_as.is_some());
        sent.drain(..sent.len().saturating_sub(RETRIES_AFTER_HARM));
        sent.iter_mut().for_each(|sent| sent.may_be_forgotten = true);
    }
}

fn ask_of(on: &Reading, patches: &[Splice], has_base: bool) -> Ask {
    let (mut text, mut replaced) = (Vec::from_iter(on.text.chars()), String::new());
    for patch in patches {
        let [start, end] = [patch.position, patch.position + patch.deleted].map(|at| at.min(text.len()));
        replaced.extend(text.splice(start..end, patch.inserted.chars()));
    }
    let inserted = patches.iter().map(|patch| patch.inserted.as_str()).collect();
    Ask { doc: on.doc.clone(), inserted, deleted: patches.iter().map(|it| it.deleted).sum(), replaced, has_base }
}

/// These clients hold on to identities, so their edits follow a document through renames, the trash and give-ups.
fn by_identity(request: &Request) -> Request {
    use Request::{Append, AppendLines, Edit, LateEdit, Read, Recall, Restore, Unwatch, Watch};
    if let Request::InRun { run, request } = request {
        return by_identity(request).in_run(Some(*run));
    }
    let mut request = request.clone();
    if let Read { doc }
    | Edit { doc, .. }
    | LateEdit { doc, .. }
    | Append { doc, .. }
    | AppendLines { doc, .. }
    | Recall { doc, .. }
    | Restore { doc, .. }
    | Watch { doc, .. }
    | Unwatch { doc, .. } = &mut request
    {
        *doc = pinned(doc).into();
    }
    request
}

pub(super) fn identity_of(doc: &Known) -> Arc<str> {
    unpinned(&doc.identity).expect("clients are given pinned identities").into()
}

/// Whether the peer has read of a write-off that has these ids, and shows no text of theirs.
fn is_in_a_write_off(inspector: &mut Inspector, doc: &str, ids: Span) -> bool {
    inspector.ledger().is_some_and(|it| it.write_offs_after(Index(0)).any(|it| it.ids.touches(ids)))
        && inspector.stretches_of(doc, ids).is_empty()
}

/// Whether the request could pass the fleet's limit, if each character that it deletes stands apart.
fn may_be_too_large(request: &Request, plan: &Plan) -> bool {
    let (base, patches) = match request {
        Request::Edit { base, patches, .. } => (*base, patches),
        Request::Restore { base, patches, .. } => (Some(*base), patches),
        _ => return false,
    };
    let per_deleted = TARGET_BYTES + base.map_or(0, |_| EDIT_BYTES);
    let weigh = |patch: &Splice| 2 * EDIT_BYTES + patch.inserted.len() as u64 + per_deleted * patch.deleted as u64;
    MAX_NAME_BYTES as u64 + patches.iter().map(weigh).sum::<u64>() > plan.thresholds.limits.unpacked_batch_bytes
}

/// Shorthand for scripts, all on the document `log`. Each panics if the peer does not do it.
impl Fleet {
    fn log(&mut self, peer: usize) -> Reading {
        self.read(peer, Fleet::LOG).unwrap_or_else(|| panic!("peer {peer} cannot be read"))
    }

    pub fn text(&mut self, peer: usize) -> String {
        self.log(peer).text
    }

    /// Deletes all of `range` and types all of `text`, in one edit.
    pub fn splice(&mut self, peer: usize, range: Range<usize>, text: &str) {
        if range.is_empty() || text.is_empty() {
            return self.paste(peer, range, text);
        }
        let patch = |deleted, text: &str| Splice { position: range.start, deleted, inserted: text.into() };
        let (now, patches) = (self.log(peer), vec![patch(range.len(), ""), patch(0, text)]);
        assert!(self.edit(peer, &now, patches), "peer {peer} did not save the edit");
    }

    /// The same as one patch, which leaves the words that both have.
    pub fn paste(&mut self, peer: usize, range: Range<usize>, text: &str) {
        let (now, patch) =
            (self.log(peer), Splice { position: range.start, deleted: range.len(), inserted: text.into() });
        assert!(self.edit(peer, &now, vec![patch]), "peer {peer} did not save the edit");
    }

    pub fn append(&mut self, peer: usize, text: &str) {
        let now = self.log(peer);
        assert!(self.append_to(peer, &now, text), "peer {peer} did not save the edit");
    }

    /// Where `words` first stand in the text.
    fn find(&mut self, peer: usize, words: &str) -> Range<usize> {
        let text = self.text(peer);
        let before = text.split_once(words).unwrap_or_else(|| panic!("peer {peer} has no {words:?} in {text:?}")).0;
        before.chars().count()..before.chars().count() + words.chars().count()
    }

    pub fn delete(&mut self, peer: usize, words: &str) {
        let range = self.find(peer, words);
        self.splice(peer, range, "");
    }

    pub fn insert_after(&mut self, peer: usize, words: &str, text: &str) {
        let end = self.find(peer, words).end;
        self.splice(peer, end..end, text);
    }
}
