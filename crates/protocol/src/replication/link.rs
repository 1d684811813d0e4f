//! One neighbour: what each end knows of the other, and what may pass. `speak` and `hear` do the passing.

use super::access::DocAccess;
use super::backlog::Backlog;
use super::batcher::{Batcher, Medium};
use super::channel::ChannelReader;
use super::context::LinkContext;
use super::custody::Custody;
use super::echo_debt::EchoDebt;
use super::feed::Feed;
use super::freshness::Freshness;
use super::held_back::HeldBack;
use super::intake::Intake;
use super::long_messages::LongMessages;
use super::message::{Garbage, Message, Wish};
use super::old_copies::OldCopiesAsked;
use super::old_streams::talk::Talk;
use super::overlap::{FolderRequests, Overlap};
use super::presumption::Presumption;
use super::stripe::Striped;
use super::suspects::LinkClaims;
use super::trust::Trust;
use crate::change::{DocId, Index};
use crate::documents::Sample;
use crate::identity::{Key, PeerId};
use crate::ledger::{Bookmark, TableCoder};
use crate::network::{Channel, LinkId, Network, is_metered_link, is_side_link};
use crate::time::Time;
use crate::wait::Cause;
use driftline_rules::Rule;
use driftline_text::{Span, Version};
use std::collections::BTreeSet;

/// A link as the network announces it.
pub struct NewLink {
    pub id: LinkId,
    pub key: Key,
    pub local: bool,
    pub upward: bool,
}

/// Replication's state for one of the network's links: the feed each way, and what is known of the neighbour.
pub struct Link {
    pub key: Key,
    /// None until the roster has the neighbour.
    pub neighbour: Option<PeerId>,
    /// Whether it leads to this peer's parent, and whether it stays within the site.
    pub upward: bool,
    pub local: bool,
    /// It is upward, or leads towards the root of this peer's crew.
    pub(super) leads_to_a_root: bool,
    /// The documents whose old copies have come on it, if it is upward.
    pub(super) parents_copies: BTreeSet<DocId>,
    pub(super) old_copies_asked: OldCopiesAsked,
    pub(super) trust: Trust,
    /// The child's inviter has vouched for it, which counts while the roster lacks it.
    pub is_vouched: bool,
    /// While it was not believed, it sent something other than a greeting or a request to join. That was not decoded,
    /// and later messages are coded against it, so none of them can be decoded either.
    pub(super) is_out_of_step: bool,
    /// This peer is in its own roster or vouched for, and has told its parent which documents it wants. Before that, the parent would
    /// not have listened.
    pub(super) is_listed: bool,
    /// How far the neighbour has read, or will have. None before its greeting.
    pub(super) their_read: Option<Index>,
    /// Where its ledger ended when it greeted this peer.
    pub(crate) first_read: Option<Bookmark>,
    /// The stable checkpoint that it went by when it last subscribed.
    pub(super) their_stable: Index,
    /// Where in the ledger this peer was last admitted.
    pub(super) admitted: Index,
    /// Where the roster last changed.
    pub(super) roster_index: Index,
    /// The documents that go first: those that a child wants, and towards the root those that are wanted here.
    pub(super) wanted: BTreeSet<DocId>,
    /// Those that have come to be wanted here, or have ceased to be, since the parent was last told.
    pub(super) untold_wishes: BTreeSet<DocId>,
    /// This peer may have ceased to hold something since it last subscribed.
    pub(super) has_retracted: bool,

    pub(super) batcher: Batcher,
    pub(super) echo_debt: EchoDebt,
    pub(super) long: LongMessages,
    pub(super) feed: Option<Feed>,
    /// The neighbour has asked to return since it last subscribed. It would drop all that the feed brought.
    pub(super) has_left_its_feed: bool,
    pub intake: Intake,
    /// None while all documents pass.
    pub(super) striped: Option<Box<Striped>>,
    pub(super) custody: Custody,
    /// Whether its subscription lacked a stable edit, or one of its own. None once it has those.
    pub(super) subscribed_short: Option<bool>,
    pub(super) claims: LinkClaims,
    pub(super) folders: FolderRequests,
    pub(super) post: super::post_told::Told,
    /// Those that were last sent, if it is a side link.
    pub(super) rows_told: Vec<crate::ledger::SignedRow>,
    pub(super) live: ChannelReader,
    /// None while no bulk is on its way here.
    pub(super) bulk: Option<Box<ChannelReader>>,
    pub(super) presumption: Presumption,
    pub(super) unsent_talk: Vec<Talk>,
    /// What the neighbour last warned of.
    pub(super) backlog: Backlog,
    pub(super) table_told: TableCoder,
    pub(super) update_told: super::echo::LastUpdate,
    pub(super) table_heard: TableCoder,
    pub(super) update_heard: super::echo::LastUpdate,
    pub(super) held_back: HeldBack,
    /// The neighbour has come to want a document, since [`Replication`](super::Replication) last looked.
    pub(super) has_new_wish: bool,
    /// Since when the neighbour has been sending documents that it owes.
    pub(super) pays_since: Option<Time>,
    /// The number of a [`Message::AskAgain`] that has yet to be answered.
    pub(super) their_question: Option<u32>,
}

impl Link {
    /// Greets the neighbour. `read` is how far this peer has followed its ledger.
    pub fn open(
        NewLink { id, key, local, upward }: NewLink,
        read: Bookmark,
        sample: Option<Sample>,
        cx: &mut LinkContext,
    ) -> Link {
        let medium = if local { Medium::Local } else { Medium::between_sites(cx.network.rate_kbit(id)) };
        let mut link = Link {
            key,
            neighbour: None,
            upward,
            leads_to_a_root: upward || cx.network.is_crews_uplink(id),
            parents_copies: BTreeSet::new(),
            old_copies_asked: OldCopiesAsked::default(),
            local,
            is_out_of_step: false,
            trust: Trust::Stranger,
            is_vouched: false,
            is_listed: false,
            their_read: None,
            first_read: None,
            their_stable: Index(0),
            admitted: Index(0),
            roster_index: Index(0),
            wanted: BTreeSet::new(),
            untold_wishes: BTreeSet::new(),
            has_retracted: false,
            batcher: Batcher::new(cx.now, id, medium, *cx.docs.thresholds()),
            echo_debt: EchoDebt::default(),
            long: LongMessages::open(id, key, cx),
            feed: None,
            striped: None,
            has_left_its_feed: false,
            their_question: None,
            intake: Intake::new(medium == Medium::Local),
            custody: Custody::default(),
            subscribed_short: None,
            claims: LinkClaims::default(),
            folders: FolderRequests::default(),
            post: Default::default(),
            rows_told: Vec::new(),
            live: ChannelReader::new(&cx.docs),
            bulk: None,
            presumption: Presumption::default(),
            unsent_talk: Vec::new(),
            backlog: Backlog::default(),
            table_told: TableCoder::default(),
            update_told: Default::default(),
            pays_since: None,
            table_heard: TableCoder::default(),
            update_heard: Default::default(),
            held_back: HeldBack::default(),
            has_new_wish: false,
        };
        link.send(&Message::Hello { read, sample }, cx);
        link
    }

    pub fn close(self, docs: &mut DocAccess) {
        self.wanted.into_iter().filter(|_| !self.upward).for_each(|doc| docs.unwant(doc));
    }

    pub fn id(&self) -> LinkId {
        self.batcher.link
    }

    /// Whether one end is removed, and still waits for its admission before any document passes. A subscription from
    /// before the roster last changed does not say that it has given up on that.
    pub(super) fn awaits_admission(&self) -> bool {
        self.trust == Trust::Returning && self.feed.as_ref().is_none_or(|feed| feed.read < self.roster_index)
    }

    /// `ledger-first`: each end has read as far as the other before a change is sent.
    pub(super) fn may_feed(&self, cx: &LinkContext) -> bool {
        let read = cx.docs.progress.read();
        let level = self.their_read >= Some(read) && self.feed.as_ref().is_some_and(|feed| feed.read <= read);
        (level || !Rule::LedgerFirst.holds()) && !self.has_left_its_feed && self.is_heard(cx.network)
    }

    /// Whether it leads to a parent that answers, and that has sent its old copy of this document.
    pub(crate) fn sets_the_order_of(&self, doc: DocId, network: &Network) -> bool {
        self.parents_copies.contains(&doc) && self.is_heard(network)
    }

    pub(super) fn is_heard(&self, network: &Network) -> bool {
        self.trust.passes_documents() && !self.awaits_admission() && network.is_alive(self.id())
    }

    /// Whether what nobody wants of it gets only the rest of a short turn. Many peers may be waiting for what goes towards the root, or
    /// to another hub.
    pub(super) fn is_rationed(&self) -> bool {
        self.batcher.is_thin() && !self.upward
    }

    /// For a hub. A child that holds only some folders cannot [share](super::fanout) a coder, so it gets a lean one, unless it pays by the byte.
    pub(super) fn spare_memory(&mut self, cx: &mut LinkContext) {
        if !self.upward
            && !self.batcher.encoder().is_lean()
            && self.overlap().is_some_and(|it| it.they_lack_ours)
            && !is_metered_link(cx.network, self.id())
        {
            cx.docs.counts().bump("coder made lean");
            self.batcher.encoder_mut().make_lean();
        }
    }

    /// Whether both feeds run, and neither has anything to send that it can.
    pub fn is_idle(&self) -> bool {
        self.intake.is_idle()
            && self.striped.is_none()
            && !self.batcher.has_any_in_transit()
            && self.feed.as_ref().is_some_and(|feed| feed.announced && !feed.has_backlog())
    }

    /// None unless the neighbour is a member that can be heard, and takes this peer for one too, or lets it read.
    pub fn freshness(&self, network: &Network) -> Option<&Freshness> {
        let is_heard = matches!(self.trust, Trust::Member | Trust::VouchingHost)
            && !self.has_not_read_of_us()
            && network.is_alive(self.id())
            // Side links can form a ring, round which a word would come back to its giver.
            && !is_side_link(network, self.id());
        is_heard.then_some(&self.intake.freshness)
    }

    /// Whether a debt is being paid to this peer, by the neighbour or from further off.
    pub fn is_catching_up(&self, network: &Network) -> bool {
        (self.intake.is_advancing() || self.backlog.documents > 0) && self.freshness(network).is_some()
    }

    /// Such a neighbour sends no documents, and never says what it owes.
    fn has_not_read_of_us(&self) -> bool {
        self.trust == Trust::Member
            && self.feed.is_none()
            && self.first_read.is_some_and(|read| read.position.index < self.admitted)
    }

    /// Nothing, unless the neighbour is a member that can be heard.
    pub fn backlog(&self, network: &Network) -> Backlog {
        if self.backlog == Backlog::default() || self.freshness(network).is_none() {
            Backlog::default()
        } else {
            Backlog { held_back: false, ..self.backlog }
        }
    }

    /// Passes on what the other neighbours have warned of. A link that is down is told only the last of it.
    pub fn relay(&mut self, now: Time, backlog: Backlog, network: &mut Network) {
        if self.freshness(network).is_some() {
            self.batcher.relay(now, backlog, network);
        }
    }

    /// Why documents do not pass, if one end has not read of the other or they do not fit. This peer has `read` so far.
    pub fn obstacle(&self, read: Index) -> Option<Cause> {
        let first_read = self.first_read?.position.index;
        if self.trust == Trust::Stranger {
            return (first_read > read).then_some(Cause::UnknownNeighbour);
        }
        if self.intake.keeps_refusing() {
            return Some(Cause::Unfit);
        }
        self.has_not_read_of_us().then_some(Cause::UnknownToNeighbour)
    }

    /// None before the neighbour has subscribed.
    pub fn overlap(&self) -> Option<&Overlap> {
        self.feed.as_ref().map(|feed| &feed.overlap)
    }

    /// Whether the neighbour has said that it holds this change, which was made here. One that lacks a folder says that of
    /// changes which it never saw.
    pub fn has_delivered(&self, ids: Span) -> bool {
        self.trust == Trust::Member && self.overlap().is_some_and(|it| it.theirs.is_all()) && self.custody.is_taken(ids)
    }

    /// Subscribes again, and has the outgoing feed read again what it had taken from the journals.
    pub(super) fn start_over(&mut self) {
        self.intake.reset();
        self.feed.iter_mut().for_each(Feed::reread);
    }

    /// What the neighbour has said it holds. Of others' edits, that is only what it last subscribed with.
    pub fn taken(&self) -> &Version {
        self.custody.taken()
    }

    /// Only the parent is told, since most edits come from that side.
    pub(super) fn note_wish(&mut self, doc: DocId, wish: Wish) {
        if self.upward && self.is_listed && self.heed(doc, wish) && !self.untold_wishes.remove(&doc) {
            self.untold_wishes.insert(doc);
        }
    }

    /// Returns whether that is news.
    pub(super) fn heed(&mut self, doc: DocId, wish: Wish) -> bool {
        let is_news = if wish == Wish::Wanted { self.wanted.insert(doc) } else { self.wanted.remove(&doc) };
        if is_news && wish == Wish::Wanted {
            self.held_back.note_wanted(doc);
            self.has_new_wish = true;
        }
        match (&mut self.feed, wish) {
            (Some(feed), Wish::Wanted) if is_news => feed.promote(doc),
            (Some(feed), Wish::Unwanted) if is_news => feed.demote(doc),
            _ => {}
        }
        is_news
    }

    pub fn check_invariants(&self) {
        self.intake.check_invariants();
        self.feed.iter().for_each(Feed::check_invariants);
        assert!(
            self.trust.takes_documents() || !self.intake.is_fed(),
            "documents are taken only from those who may send them"
        );
        assert!(
            !(self.is_out_of_step && self.trust.passes_documents()),
            "a link that cannot be decoded passes no document"
        );
        assert!(
            self.first_read.map(|read| read.position.index) <= self.their_read,
            "a neighbour's ledger never goes back"
        );
    }

    pub(super) fn reader(&mut self, channel: Channel) -> Result<&mut ChannelReader, Garbage> {
        match channel {
            Channel::Live => Ok(&mut self.live),
            Channel::Bulk => self.bulk.as_deref_mut().ok_or(Garbage),
        }
    }

    pub(super) fn send(&mut self, message: &Message, cx: &mut LinkContext) {
        self.batcher.send(cx.now, cx.network, message);
    }
}

/// Whether the neighbour has acknowledged the packets of every change that this peer has for it.
pub fn is_through(link: &Link, network: &Network) -> bool {
    link.is_idle()
        && link.feed.as_ref().is_some_and(Feed::owes_nothing)
        && link.batcher.batch_bytes() == 0
        && network.undelivered(link.id(), Channel::Live).is_empty()
}

/// Whether the neighbour would have said that it holds this change, which was made here, and has not.
pub fn is_awaited(link: &Link, ids: Span) -> bool {
    link.trust == Trust::Member && link.overlap().is_some_and(|it| it.theirs.is_all()) && !link.custody.is_taken(ids)
}

/// Whether changes may leave on the `link` before any more is heard, once this peer has `read` so far.
pub fn takes_changes(link: &Link, network: &Network, read: Index) -> bool {
    link.feed.as_ref().is_some_and(|feed| feed.read <= read) && link.is_heard(network)
}
