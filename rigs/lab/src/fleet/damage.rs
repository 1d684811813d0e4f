//! Damaging a peer's disk, and telling the checker exactly what that has spoilt.

use super::trace::ids;
use super::{Crash, Fleet};
use crate::check::Aftermath;
use driftline_protocol::api::{Loss, Lost, Rejection, Reply, Report, Request};
use driftline_protocol::change::Change;
use driftline_protocol::store::{Blob, Disk, Harm, Kind, MemoryDisk, Region, Slot, Store, spare_of};
use driftline_protocol::{Examination, readable_changes, readable_reports};
use driftline_text::{Span, Version};
use rand::rngs::SmallRng;
use std::collections::BTreeSet;

const HEAD: Slot = Kind::Head.slot(0);

/// What can be read from a disk.
struct Survey {
    /// Whether something has vanished that cannot be pinned on a slot.
    has_loss: bool,
    /// Without one, a start also reads the log that the last flush has overtaken.
    has_head: bool,
    damaged: Vec<Kind>,
    /// How many documents have a name.
    names: usize,
    named: Version,
    nameless: Version,
    /// The reports of earlier losses, which may have text that was handed back.
    losses: Vec<Loss>,
    reports: Vec<Report>,
    /// The ids of each change in `named`.
    changes: Vec<Span>,
    /// Those that are stranded. Their reports are made from these entries, even if a journal has a later version.
    stranded: Version,
    /// The documents whose journals have a hole, and those whose stranded changes have one.
    holed: [Vec<String>; 2],
    /// The documents whose list of segments can be read.
    segmented: BTreeSet<String>,
    /// The documents that have changes kept for a report, each with those bytes if they can be read.
    unreported: Vec<(String, Option<Vec<u8>>)>,
}

impl Survey {
    fn of(disk: &MemoryDisk) -> Survey {
        Survey::of_fork(disk.fork())
    }

    fn of_fork(fork: MemoryDisk) -> Survey {
        let mut store = Store::open(Box::new(fork)).expect("no damage keeps a store from opening");
        let (has_loss, slots) = (store.loss().is_some(), store.find_damaged());
        let has_head = matches!(store.try_read(HEAD), Ok(Some(_)));
        let damaged = slots.iter().map(|slot| slot.kind).collect();
        let holed = [Kind::Journal, Kind::Stranded].map(|kind| {
            let slots = slots.iter().filter(|slot| slot.kind == kind);
            slots.filter_map(|slot| store.try_load(Kind::Metadata.slot(slot.number)).ok()?).collect()
        });
        let (mut changes, mut nameless) = (Vec::new(), Version::default());
        for (doc, change) in readable_changes(&mut store) {
            if doc.is_some() { changes.push(change.span()) } else { nameless.insert(change.span()) }
        }
        let named = changes.iter().copied().collect();
        let losses = store.load_each(Kind::Losses.slot(0)).into_iter().flatten().collect();
        let reports = readable_reports(&mut store);
        let entries = store.numbers(Kind::Metadata).into_iter().map(|number| Kind::Metadata.slot(number));
        let names = entries.filter(|&slot| store.try_read(slot).is_ok()).count();
        let slots = store.numbers(Kind::Stranded).into_iter().map(|number| Kind::Stranded.slot(number));
        let stranded = slots.flat_map(|slot| store.load_each::<Change>(slot)).flatten().map(|it| it.span()).collect();
        let unreported = Vec::from_iter(store.numbers(Kind::Unreported).into_iter().filter_map(|number| {
            let name = store.try_load(Kind::Metadata.slot(number)).ok()??;
            Some((name, store.try_read(Kind::Unreported.slot(number)).ok().flatten().map(Vec::from)))
        }));
        let segmented = BTreeSet::from_iter(store.numbers(Kind::Segments).into_iter().filter_map(|number| {
            store.try_read(Kind::Segments.slot(number)).ok()??;
            store.try_load(Kind::Metadata.slot(number)).ok()?
        }));
        Survey {
            segmented,
            unreported,
            has_loss,
            has_head,
            damaged,
            names,
            named,
            nameless,
            losses,
            reports,
            changes,
            stranded,
            holed,
        }
    }

    /// The changes that have gone from their slots on this `disk`, and are read only because it has lost the `head` that it had.
    fn only_in_old_logs(&self, disk: &MemoryDisk, head: Vec<(u64, Option<Blob>)>) -> Version {
        if self.has_head {
            return Version::default();
        }
        let mut mended = disk.fork();
        let is_mended = mended.write_blobs(head).and_then(|()| mended.sync_blobs());
        is_mended.expect("a fork neither crashes nor fills up");
        self.named.without(&Survey::of_fork(mended).named)
    }

    fn next_loss(&self) -> u64 {
        self.losses.last().map_or(0, |loss| loss.number + 1)
    }

    fn may_lack_text(&self) -> bool {
        let matters = [
            Kind::Base,
            Kind::Segments,
            Kind::Segment,
            Kind::Losses,
            Kind::Progress,
            Kind::Ledger,
            Kind::Archive,
            Kind::Metadata,
        ];
        self.has_loss || self.damaged.iter().any(|kind| matters.contains(kind))
    }
}

impl Fleet {
    /// Harms the disk in each of these places at once. A peer that is running runs on.
    ///
    /// Says whether it did. It does not take every last blob, which would be an empty disk.
    pub fn damage(&mut self, peer: usize, harm: Harm, places: &[Region]) -> bool {
        if self.machines[peer].host.has_unsynced() {
            self.finish_syncs(peer);
        }
        let disk = &mut self.machines[peer].host.disk.clone();
        let spoil =
            |disk: &MemoryDisk, mut rng: SmallRng| places.iter().all(|&place| disk.damage(harm, place, &mut rng));
        let is_settled = if self.machines[peer].host.is_running() { disk.sync_blobs().is_ok() } else { true };
        if !self.machines[peer].host.is_running() {
            disk.lose_power();
        }
        let (before, trial) = (Survey::of(disk), disk.fork());
        if !is_settled || !spoil(&trial, self.rng.clone()) || trial.used_bytes() == 0 {
            return false;
        }
        let after = Survey::of(&trial);
        self.say(format_args!(
            "{peer}'s disk is damaged: {harm:?} in {:?}, with loss: {}",
            after.damaged, after.has_loss
        ));
        if before.has_head {
            let copies = [HEAD.key(), spare_of(HEAD.key())].map(|key| (key, disk.fork().read_blob(key).ok().flatten()));
            self.machines[peer].last_head = copies.into();
        }
        let in_old_logs = after.only_in_old_logs(&trial, self.machines[peer].last_head.clone());
        spoil(disk, self.rng.clone());
        let mut readable = before.named.clone();
        readable.merge(&before.nameless);
        let spoilt = readable.without(&after.named).without(&after.nameless);
        self.say(format_args!("that spoils [{}], and leaves nameless [{}]", ids(&spoilt), ids(&after.nameless)));
        self.machines[peer].is_damaged = true;
        self.machines[peer].unlisted.extend(before.segmented.difference(&after.segmented).cloned());
        self.machines[peer].client.has_lost_stubs |= after.has_loss || after.damaged.contains(&Kind::Stubs);
        self.harm_receipts(peer);
        let records = [Kind::Receipts, Kind::Reports, Kind::Unreported, Kind::Metadata];
        if after.has_loss || after.damaged.iter().any(|kind| records.contains(kind)) {
            self.machines[peer].told.note_damaged_records();
        }
        let is_running = self.machines[peer].host.is_running();
        let harmed = before.unreported.iter().filter(|&it| !after.unreported.contains(it));
        let unreported = self.changes_to(&Vec::from_iter(harmed.map(|(doc, _)| doc.clone())));
        let record = &mut self.machines[peer].host.record;
        // The survey shares the peer's decoders. If they gave up at a hole, it would excuse all that follows.
        let own = before.changes.iter().filter(|&&ids| spoilt.covers(ids) && record.remembers(ids));
        let own = BTreeSet::from_iter(own.map(|ids| ids.start)).len();
        if own > places.len() && harm == Harm::FlipBit && !after.has_loss {
            record.fail(self.now, format!("cannot read {own} of its own edits, for {} flipped bits", places.len()));
        }
        let next_loss = after.next_loss();
        if after.losses != before.losses {
            record.lose_earlier_losses(next_loss);
        }
        let hands_back = |loss: &Loss| matches!(loss, Loss { doc: None, what: Lost::Text(_), .. });
        if before.losses.iter().any(|loss| hands_back(loss) && !after.losses.contains(loss)) {
            record.lose_handed_back_text(next_loss);
        }
        record.may_lack_reports_of(&before.stranded.without(&after.stranded));
        record.may_lack_reports_of(&unreported);
        if after.may_lack_text() {
            record.may_lack_text();
        }
        let lost_reports = before.reports.iter().filter(|report| !after.reports.contains(report));
        record.may_lack_reports_of(&lost_reports.map(|report| report.ids).collect());
        if after.has_loss || after.damaged.contains(&Kind::Losses) {
            record.may_forget_deletes();
        }
        record.damaged(&spoilt, &after.nameless, next_loss);
        if is_running {
            record.runs_on_damaged(&in_old_logs, after.names < before.names, after.has_loss);
            self.machines[peer].unnamed_while_running.merge(&after.nameless);
        }
        true
    }

    /// Before a start: what a hole has spoilt beyond what showed at once, since its peer ran on.
    pub(super) fn note_later_spoils(&mut self, peer: usize) {
        let unnamed = std::mem::take(&mut self.machines[peer].unnamed_while_running);
        if !unnamed.is_empty() {
            // A running peer writes a name again whenever it changes the document's base.
            let mut store =
                Store::open(Box::new(self.machines[peer].host.disk.fork_as_it_is())).expect("any disk opens");
            let numbers = store.numbers(Kind::Metadata).into_iter();
            let names = Vec::from_iter(numbers.filter_map(|it| store.try_load(Kind::Metadata.slot(it)).ok()?));
            let named = unnamed.intersection(&self.changes_to(&names));
            self.machines[peer].host.record.has_named_again(&named);
        }
        let host = &mut self.machines[peer].host;
        let Some(Aftermath { had, in_old_logs, lacks_a_name, has_loss }) = host.record.take_aftermath() else { return };
        let survey = Survey::of(&host.disk);
        let mut at_risk = host.record.answers_for().without(&had).without(host.record.saved_ids());
        let emptied = if survey.has_head { in_old_logs } else { Version::default() };
        at_risk.merge(&emptied);
        let [journalled, stranded] = survey.holed.each_ref().map(|docs| self.changes_to(docs));
        // Only entries of a journal lean on earlier ones. A stranded change is at risk only for its own bytes.
        let mut spoilt = at_risk.intersection(&journalled);
        spoilt.merge(&emptied.intersection(&stranded));
        if survey.has_loss {
            // A lost commit is a hole in the log, and shows in no journal.
            spoilt.merge(&at_risk.intersection(&self.changes_after_spoilt_ones(peer)));
        }
        // What it has since written to a document that has lost its name must be handed back like the rest.
        // A name that only the logs had is in no count. And a kill spares the writes that were never synced.
        let fork = self.machines[peer].host.disk.fork_as_it_is();
        let nameless = if lacks_a_name || has_loss { Survey::of_fork(fork).nameless } else { Version::default() };
        let spoilt = spoilt.without(&survey.named).without(&nameless);
        if !spoilt.is_empty() || !nameless.is_empty() {
            self.machines[peer].host.record.damaged(&spoilt, &nameless, survey.next_loss());
            self.say(format_args!("that has also spoilt [{}], and left nameless [{}]", ids(&spoilt), ids(&nameless)));
        }
        if lacks_a_name || !nameless.is_empty() {
            self.harm_receipts(peer);
        }
    }

    /// Before a verdict: a peer that has run on may show another's change that damage had spoilt on its disk.
    pub(super) fn note_what_outlived_damage(&mut self) {
        for host in self.machines.iter_mut().map(|machine| &mut machine.host) {
            let all = self.changes.iter().flat_map(|(doc, changes)| changes.iter().map(move |&ids| (doc, ids)));
            let is_anothers_and_spoilt = |ids| host.record.was_spoilt(ids) && !host.record.saved_ids().touches(ids);
            let spoilt = Vec::from_iter(all.filter(|&(_, ids)| is_anothers_and_spoilt(ids)));
            let shown =
                host.inspect(|it| spoilt.iter().filter(|(doc, ids)| it.shows(doc, *ids)).map(|it| it.1).collect());
            host.record.still_shows(shown.unwrap_or_default());
        }
    }

    /// Those that follow a change of their own stream, to the same document, which damage has taken from this peer.
    fn changes_after_spoilt_ones(&self, peer: usize) -> Version {
        let (record, mut followers) = (&self.machines[peer].host.record, Version::default());
        for changes in self.changes.values() {
            let mut broken = BTreeSet::new();
            for &ids in changes {
                followers.extend(broken.contains(&ids.start.stream).then_some(ids));
                broken.extend(record.was_spoilt(ids).then_some(ids.start.stream));
            }
        }
        followers
    }

    fn changes_to(&self, docs: &[String]) -> Version {
        docs.iter().filter_map(|doc| self.changes.get(doc.as_str())).flatten().copied().collect()
    }

    /// Flips a bit in the base of the peer's document with this number, if that has reached the disk.
    pub fn damage_base(&mut self, peer: usize, number: u32) {
        self.say(format_args!("{peer}'s base {number} is damaged"));
        self.machines[peer].is_damaged = true;
        self.machines[peer].host.record.may_lack_text();
        self.machines[peer].host.disk.damage(Harm::FlipBit, Region::Slot(Kind::Base.slot(number)), &mut self.rng);
    }

    /// The number that the peer's disk has for the document with this identity.
    ///
    /// # Panics
    /// If it has none.
    pub fn number_on_disk(&self, peer: usize, doc: &str) -> u32 {
        let mut store = Store::open(Box::new(self.machines[peer].host.disk.fork())).expect("any disk opens");
        let numbers = store.numbers(Kind::Metadata);
        let is_it = |&number: &u32| store.try_load(Kind::Metadata.slot(number)) == Ok(Some(doc.to_owned()));
        numbers.into_iter().find(is_it).expect("the disk has that document")
    }

    /// How long a journal its next start would find for that document.
    pub fn journal_bytes_on_disk(&self, peer: usize, doc: &str) -> usize {
        let mut store = Store::open(Box::new(self.machines[peer].host.disk.fork())).expect("any disk opens");
        let journal = store.try_read(Kind::Journal.slot(self.number_on_disk(peer, doc)));
        journal.expect("it is sound").map_or(0, |bytes| bytes.len())
    }

    /// The numbers of the segments and summaries that its next start would find.
    pub fn segments_on_disk(&self, peer: usize) -> Vec<u32> {
        self.slots_on_disk(peer, &[Kind::Segment]).into_iter().map(|slot| slot.number).collect()
    }

    /// The slots of these kinds that its next start would find.
    pub fn slots_on_disk(&self, peer: usize, kinds: &[Kind]) -> Vec<Slot> {
        let Ok(store) = Store::open(Box::new(self.machines[peer].host.disk.fork())) else { return Vec::new() };
        kinds.iter().flat_map(|&kind| store.numbers(kind).into_iter().map(move |number| kind.slot(number))).collect()
    }

    /// Reads the peer's disk as `doctor` and `bring-home` do.
    pub fn examine(&self, peer: usize) -> Examination {
        Examination::of(Box::new(self.machines[peer].host.disk.fork())).expect("any disk opens")
    }

    /// Stops the peer `from`, and brings its folder home at `to`. The checker knows nothing of it.
    pub fn bring_home(&mut self, from: usize, to: usize) {
        let owner = self.inspect(from, |it| Some(it.ledger()?.roster().get(it.me()?)?.profile.key)).flatten();
        self.stop(from);
        for mut copy in self.examine(from).abandoned_copies().flatten() {
            copy.owner = owner;
            self.ask(to, &Request::BringHome(copy.into())).expect("it is awake").expect("it takes the folder");
        }
    }

    pub fn was_damaged(&self, peer: usize) -> bool {
        self.machines[peer].is_damaged
    }

    /// Whether damage may have taken some of the peer's reports, or an edit that it would have reported on.
    pub fn may_lack_reports(&self, peer: usize) -> bool {
        !self.machines[peer].host.record.has_every_report()
    }

    /// A newcomer whose neighbour has a damaged document does without it, as though it were damaged there too.
    pub(super) fn note_missing_documents(&mut self, peer: usize) {
        let is_any_damaged = self.machines.iter().any(|machine| machine.is_damaged);
        if is_any_damaged && self.machines[peer].host.has_counted("joined without a document") {
            self.machines[peer].is_damaged = true;
            self.machines[peer].host.record.may_lack_text();
        }
    }

    /// Only a base can wait for a neighbour. Any other damage that a start leaves would stop the peer again and again.
    pub(super) fn check_mended(&mut self, peer: usize) {
        self.finish_syncs(peer);
        let host = &mut self.machines[peer].host;
        let left = if host.is_running() { Survey::of(&host.disk).damaged } else { Vec::new() };
        if let Some(kind) = left.into_iter().find(|kind| ![Kind::Base, Kind::Segments, Kind::Segment].contains(kind)) {
            host.record.fail(self.now, format!("has started again, and has not mended its {kind:?}"));
        }
    }

    /// Stops the peer, and flips a bit wherever its disk has this text.
    ///
    /// # Panics
    /// If that is nowhere.
    pub fn flip_a_bit(&mut self, peer: usize, text: &str) {
        self.stop(peer);
        assert!(self.damage(peer, Harm::FlipBit, &[Region::Text(text.as_bytes())]), "{text:?} is not on the disk");
    }

    /// Kills the peer, and spoils the commit in its log that has this text.
    ///
    /// # Panics
    /// If there is none.
    pub fn lose_a_commit(&mut self, peer: usize, text: &str) {
        self.crash(peer, Crash::Kill);
        assert!(self.damage(peer, Harm::FlipBit, &[Region::Text(text.as_bytes())]), "{text:?} is not in the log");
    }

    /// The names of the documents that the peer knows to be damaged.
    pub fn damaged(&mut self, peer: usize) -> Vec<String> {
        self.inspect(peer, |it| it.health().damaged.iter().map(ToString::to_string).collect()).unwrap_or_default()
    }

    /// Appends to `log` under an id of the caller's choice, unknown to the checker. Returns the ids that it is saved under.
    pub fn append_as(&mut self, peer: usize, id: &str, text: &str) -> Option<Span> {
        match self.ask(peer, &Request::Append { doc: Fleet::LOG.into(), id: id.into(), text: text.into() })? {
            Ok(Reply::Saved { ids, .. }) => Some(ids),
            _ => None,
        }
    }

    /// Sends a request that is unknown to the checker.
    pub fn ask(&mut self, peer: usize, request: &Request) -> Option<Result<Reply, Rejection>> {
        self.call(peer, [request]).map(|[reply]| reply)
    }

    pub fn losses(&mut self, peer: usize) -> Vec<Loss> {
        self.inspect(peer, |inspector| inspector.losses().cloned().collect()).unwrap_or_default()
    }

    pub fn dismiss_losses(&mut self, peer: usize, through: u64) {
        self.call(peer, [&Request::Dismiss { through }]);
    }
}
