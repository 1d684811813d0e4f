//! The user at one machine of a scenario: opens documents, types, and notes when sampled edits appear.

use super::World;
use super::gauges::Sweep;
use super::network::{Event, Packet, SiteNetwork};
use super::probes::{Probe, Probes};
use crate::chance::generator;
use crate::check::{Ask, Mirror, Record, edit_id};
use crate::delay::Pair;
use crate::heap::uncharged;
use crate::host::{Host, Listener};
use crate::load::{KEYSTROKE_GAP, Keystroke, Run, Typist};
use driftline_protocol::api::{Observation, Output, Rejection, Reply, Request, RequestId, State};
use driftline_protocol::store::Mark;
use driftline_protocol::time::Time;
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const TRY_OPENING_AGAIN: Duration = Duration::from_secs(1);
/// For how long a node takes requests in one turn, in a core's time.
const TIME_FOR_KEYS: Duration = Duration::from_millis(50);

/// A run under way.
struct Session {
    number: usize,
    run: Run,
    /// None until the text has come.
    typist: Option<Typist>,
    /// For a sample of runs: the text as its client has been told it is.
    mirror: Option<Mirror>,
    /// The ids of its edits since the last poll.
    unheard_edits: Vec<String>,
    /// How many of the changes that wait for the disk it has followed already. Its edits name no base, so it must.
    followed_ahead: usize,
}

impl Session {
    fn follow(&mut self, splices: &[Splice], edit_id: Option<&String>) {
        for splice in splices.iter().filter(|_| edit_id.is_none_or(|id| !self.unheard_edits.contains(id))) {
            self.typist.iter_mut().for_each(|typist| typist.follow(splice));
            self.mirror.iter_mut().for_each(|mirror| mirror.apply(splice));
        }
    }
}

enum Awaited {
    Opened { doc: usize },
    Text { run: usize },
    Saved { number: u64, doc: usize, since: Time },
    Mirrored { doc: usize, mirror: Mirror },
}

pub struct User<'w> {
    world: &'w World,
    peer: usize,
    rng: SmallRng,
    open: Vec<usize>,
    sessions: Vec<Session>,
    /// The runs whose next keys wait for a processor that takes time, each with when that key was pressed.
    waiting_keys: VecDeque<(usize, Time)>,
    awaited: Vec<(RequestId, Awaited)>,
    pub probes: Probes,
    /// Documents with probes that have grown in this poll.
    grown: Vec<Arc<str>>,
    /// Those that the peer has, and shows once its disk has got so far.
    unsynced: VecDeque<(Mark, Probe)>,
    pub shown: Vec<Probe>,
    /// How many saves took how many microseconds.
    pub save_times: BTreeMap<u64, u64>,
    pub sweeps: Vec<Sweep>,
}

impl<'w> User<'w> {
    pub fn new(world: &'w World, peer: usize) -> User<'w> {
        User {
            world,
            peer,
            rng: generator(world.scenario.seed, "user", peer),
            open: Vec::new(),
            sessions: Vec::new(),
            waiting_keys: VecDeque::new(),
            awaited: Vec::new(),
            probes: Probes::default(),
            grown: Vec::new(),
            unsynced: VecDeque::new(),
            shown: Vec::new(),
            save_times: BTreeMap::new(),
            sweeps: Vec::new(),
        }
    }

    pub fn poll(&mut self, now: Time, host: &mut Host, network: &mut SiteNetwork) {
        host.poll(now, &mut UserListener { user: self, network, now });
        for session in self.sessions.iter_mut().filter(|session| session.typist.is_some()) {
            let held = host.held_for_clients().filter_map(|output| match output {
                Output::Changed { doc, splices, edit_id, .. } => Some((doc, splices, edit_id)),
                _ => None,
            });
            let name = &self.world.names[session.run.doc];
            for (_, splices, edit_id) in held.filter(|(doc, ..)| *doc == name).skip(session.followed_ahead) {
                session.follow(splices, edit_id.as_ref());
                session.followed_ahead += 1;
            }
        }
        self.sessions.iter_mut().for_each(|session| session.unheard_edits.clear());
        let mut found = Vec::new();
        while let Some(doc) = self.grown.pop() {
            host.inspect(|inspector| {
                uncharged(|| self.probes.take_shown(&doc, |ids| inspector.shows(&doc, ids), |probe| found.push(probe)))
            });
        }
        if let Some(mark) = (!found.is_empty()).then(|| host.mark_for_showing(now)).flatten() {
            self.unsynced.extend(found.into_iter().map(|probe| (mark, probe)));
        }
        while let Some((_, probe)) = self.unsynced.pop_front_if(|(mark, _)| host.is_durable(*mark)) {
            self.shown.push(Probe { pair: Pair { shown: Some(host.released(now)), ..probe.pair }, ..probe });
        }
    }

    /// Looks for every sampled edit at the next poll, whether or not its document has grown.
    pub fn look_again(&mut self) {
        self.grown.extend(self.probes.documents().cloned());
    }

    pub fn expect(&mut self, probe: Probe) {
        self.probes.add(&self.world.names[probe.doc], probe);
    }

    pub fn close(&mut self, now: Time, host: &mut Host, network: &mut SiteNetwork) {
        host.close(now, &mut UserListener { user: self, network, now });
    }

    /// The peer's process has gone, and with it every watch and every run.
    pub fn forget(&mut self) {
        self.unsynced.drain(..).rev().for_each(|(_, probe)| self.probes.put_back(&self.world.names[probe.doc], probe));
        self.open.clear();
        self.sessions.clear();
        self.waiting_keys.clear();
        self.awaited.clear();
    }

    /// Opens what the load says is open at `at`, and closes the rest.
    pub fn reopen(&mut self, now: Time, at: Time, host: &mut Host) {
        let wanted: Vec<usize> = self.world.load.opens.at(self.peer, at).collect();
        for doc in self.open.extract_if(.., |doc| !wanted.contains(doc)) {
            host.request(now, &Request::Unwatch { doc: self.world.names[doc].clone(), open: true });
        }
        for doc in wanted {
            if !self.open.contains(&doc) {
                let id = host.request(now, &Request::Watch { doc: self.world.names[doc].clone(), open: true });
                self.awaited.push((id, Awaited::Opened { doc }));
                self.open.push(doc);
            }
        }
    }

    pub fn begin_run(&mut self, now: Time, number: usize, run: Run, host: &mut Host) {
        let id = host.request(now, &Request::Watch { doc: self.world.names[run.doc].clone(), open: false });
        self.awaited.push((id, Awaited::Text { run: number }));
        self.sessions.push(Session {
            number,
            run,
            typist: None,
            mirror: None,
            unheard_edits: Vec::new(),
            followed_ahead: 0,
        });
    }

    pub fn keystroke(&mut self, now: Time, run: usize, host: &mut Host, network: &mut SiteNetwork) {
        if host.processor.takes_time() {
            self.waiting_keys.push_back((run, now));
            return host.wake_by(now);
        }
        // Positions refer to the current text, so the typist must have heard of every change to it.
        if host.has_unpolled_input() {
            self.poll(now, host, network);
        }
        let Some(place) = self.sessions.iter().position(|session| session.number == run) else { return };
        let Some(is_done) = self.press_key(now, now, place, host) else { return self.end_run(now, place, host) };
        self.poll(now, host, network);
        if is_done {
            self.end_run(now, place, host);
        } else {
            network.schedule(now + KEYSTROKE_GAP, Event::Keystroke { peer: self.peer, run });
        }
    }

    /// One turn of a machine: the keys that have waited for it, as many as a node would take, and then a poll.
    pub fn take_turn(&mut self, now: Time, host: &mut Host, network: &mut SiteNetwork) {
        let (began, mut later) = (host.processor.time_in_turn(), Vec::new());
        while host.processor.time_in_turn() - began < host.processor.stretch(TIME_FOR_KEYS)
            && let Some((run, pressed)) = self.waiting_keys.pop_front()
        {
            let Some(place) = self.sessions.iter().position(|session| session.number == run) else { continue };
            let doc = self.sessions[place].run.doc;
            let is_unheard = |it: &Session| it.number != run && it.run.doc == doc && !it.unheard_edits.is_empty();
            if self.sessions.iter().any(is_unheard) {
                later.push((run, pressed));
                continue;
            }
            match (self.press_key(now, pressed, place, host), pressed + KEYSTROKE_GAP) {
                (None, _) if self.sessions[place].unheard_edits.is_empty() => self.end_run(now, place, host),
                // The others who type in this document must hear of its last keys before it goes.
                (None | Some(true), _) => later.push((run, pressed)),
                (Some(false), next) if next <= now => self.waiting_keys.push_back((run, next)),
                (Some(false), next) => network.schedule(next, Event::Keystroke { peer: self.peer, run }),
            }
        }
        later.into_iter().rev().for_each(|key| self.waiting_keys.push_front(key));
        self.poll(now, host, network);
        if !self.waiting_keys.is_empty() {
            host.wake_by(now);
        }
    }

    /// Hands the peer the session's next key, and says whether that was its last. None if it has no more.
    fn press_key(&mut self, now: Time, pressed: Time, place: usize, host: &mut Host) -> Option<bool> {
        let Session { run: Run { doc, .. }, typist, mirror, unheard_edits, .. } = &mut self.sessions[place];
        let typist = typist.as_mut()?;
        let keystroke = typist.next(&self.world.load).filter(|_| pressed < self.world.scenario.load_ends())?;

        let name = self.world.names[*doc].clone();
        let (inserted, deleted) = match &keystroke {
            Keystroke::Patch(patch) => (patch.inserted.to_string(), patch.deleted),
            Keystroke::Append(text) => (text.clone(), 0),
        };
        host.record.is_removed = host.inspect(|inspector| inspector.state()) == Some(State::Removed);
        let number =
            host.record.ask(Ask { doc: name.clone(), inserted, deleted, replaced: String::new(), has_base: false });
        unheard_edits.push(edit_id(number));
        let request = match keystroke {
            Keystroke::Patch(patch) => {
                mirror.iter_mut().for_each(|mirror| mirror.apply(&patch));
                Request::Edit { doc: name, id: edit_id(number), base: None, patches: vec![patch] }
            }
            Keystroke::Append(text) => {
                mirror.iter_mut().for_each(|mirror| mirror.append(&text));
                Request::Append { doc: name, id: edit_id(number), text }
            }
        };
        let request =
            request.in_run(host.inspect(|inspector| inspector.run()).filter(|_| !self.world.scenario.load.bare));
        self.awaited.push((host.request(now, &request), Awaited::Saved { number, doc: *doc, since: pressed }));
        Some(typist.is_done())
    }

    /// Call it right after a poll.
    pub fn end_runs(&mut self, now: Time, host: &mut Host) {
        (0..self.sessions.len()).rev().for_each(|place| self.end_run(now, place, host));
    }

    fn end_run(&mut self, now: Time, place: usize, host: &mut Host) {
        let Session { run: Run { doc, .. }, mirror, .. } = self.sessions.swap_remove(place);
        let name = &self.world.names[doc];
        if let Some(mirror) = mirror {
            self.awaited
                .push((host.request(now, &Request::Read { doc: name.clone() }), Awaited::Mirrored { doc, mirror }));
        }
        host.request(now, &Request::Unwatch { doc: name.clone(), open: false });
    }
}

/// A user listening to one poll.
struct UserListener<'a, 'w, 'p> {
    user: &'a mut User<'w>,
    network: &'a mut SiteNetwork<'p>,
    now: Time,
}

impl Listener for UserListener<'_, '_, '_> {
    fn packet(&mut self, at: Time, to: usize, bytes: Vec<u8>) {
        self.network.send(at, Packet { from: self.user.peer, to, bytes });
    }

    fn output(&mut self, at: Time, output: &Output, record: &mut Record) {
        let user = &mut *self.user;
        match output {
            Output::Changed { doc, splices, edit_id, .. } => {
                for session in user.sessions.iter_mut().filter(|session| user.world.names[session.run.doc] == *doc) {
                    match session.followed_ahead.checked_sub(1) {
                        Some(left) => session.followed_ahead = left,
                        None => session.follow(splices, edit_id.as_ref()),
                    }
                }
            }
            Output::Observation(Observation::Grew { doc }) => {
                if let Some(doc) = user.probes.document(doc).filter(|_| !user.grown.contains(doc)) {
                    user.grown.push(doc.clone());
                }
            }
            Output::Observation(Observation::Discarded { doc, checkpoint }) => {
                user.sweeps.iter_mut().for_each(|sweep| sweep.discarded(at, doc, *checkpoint));
            }
            Output::Reply { id, result } => {
                if let Some(place) = user.awaited.iter().position(|(awaited, _)| awaited == id) {
                    let (_, awaited) = user.awaited.swap_remove(place);
                    self.reply(at, awaited, result, record);
                }
            }
            _ => {}
        }
    }
}

impl UserListener<'_, '_, '_> {
    fn reply(&mut self, at: Time, awaited: Awaited, result: &Result<Reply, Rejection>, record: &mut Record) {
        let UserListener { user, network, now } = self;
        let (world, peer) = (user.world, user.peer);
        let has_to_join = world.timeline.layout.peers[peer].joins.is_some() || record.has_lost_a_disk();
        let is_rightly_joining = has_to_join && *result == Err(Rejection::Joining);
        match (awaited, result) {
            (Awaited::Opened { .. }, Ok(_)) => {}
            (Awaited::Opened { doc }, Err(_)) => {
                user.open.retain(|&open| open != doc);
                if user.awaited.iter().all(|(_, other)| !matches!(other, Awaited::Opened { .. })) {
                    network.schedule(*now + TRY_OPENING_AGAIN, Event::Reopen { peer });
                }
            }
            (Awaited::Text { run }, result) => {
                let Some(place) = user.sessions.iter().position(|session| session.number == run) else { return };
                let session = &mut user.sessions[place];
                if let Ok(Reply::Text { text, .. }) = result {
                    session.typist = Some(Typist::new(&world.load, &session.run, text.chars().count()));
                    session.mirror = user.rng.random_bool(world.share_of_runs_mirrored).then(|| Mirror::new(text));
                    return network.schedule(*now, Event::Keystroke { peer, run });
                }
                record.turned_away(session.run.edits);
                if !is_rightly_joining {
                    record.fail(at, format!("answered a read of {} with {result:?}", world.names[session.run.doc]));
                }
                user.sessions.swap_remove(place);
            }
            (Awaited::Saved { number, doc, since }, Ok(Reply::Saved { ids, .. })) => {
                record.saved(at, number, *ids);
                *user.save_times.entry((at - since).as_micros().next_multiple_of(100) as u64).or_default() += 1;
                for pair in world.sampler().sample(&mut user.rng, peer, doc, at) {
                    network.send_probe(*now, Probe { pair, doc, ids: *ids });
                }
            }
            (Awaited::Saved { number, doc, .. }, Err(why)) => {
                record.rejected(at, number, why);
                // A newcomer may read before it may write. Its typist's cursor and mirror have counted on this edit.
                for session in user.sessions.iter_mut().filter(|it| is_rightly_joining && it.run.doc == doc) {
                    (session.typist, session.mirror) = (None, None);
                }
            }
            (Awaited::Mirrored { mirror, .. }, Ok(Reply::Text { text, .. }))
                if mirror.text().as_ref() == Some(text) => {}
            // An old disk finds out that it is behind only once it has a neighbour, which may be in mid-run.
            (Awaited::Mirrored { .. }, Err(Rejection::Joining)) if record.has_lost_a_disk() => {}
            (Awaited::Mirrored { doc, .. }, Err(why)) => {
                record.fail(at, format!("answered a read of {} with {why:?}", world.names[doc]));
            }
            (Awaited::Mirrored { doc, .. }, _) => {
                record.fail(at, format!("reads {} other than its edits and its changes said", world.names[doc]));
            }
            (Awaited::Saved { .. }, Ok(reply)) => record.fail(at, format!("answered an edit with {reply:?}")),
        }
    }
}
