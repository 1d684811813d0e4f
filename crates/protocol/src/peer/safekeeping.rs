//! Asking a peer that holds every folder whether it has, now, what this one is about to drop.
//!
//! A voter's row says only what its disk once held. That disk may since have been emptied, damaged or put back from a backup,
//! and then the copy that is to be dropped may be the last.

use super::Peer;
use super::mail::Addressee;
use crate::change::{DocId, Index};
use crate::identity::PeerId;
use crate::store;
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A routed message may be dropped. The pause grows by this with each question, so a long wait costs a metered site little.
const REPEAT: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// An answer that has taken longer says little of the present.
const SLOWEST_ANSWER: Duration = Duration::from_secs(60);
/// How long an answer counts once it has come.
const WORD_LASTS: Duration = Duration::from_secs(3);
/// A peer with more damaged documents does not answer.
const MOST_DAMAGED: usize = 64;

#[derive(Serialize, Deserialize)]
enum Message {
    Question {
        nonce: u32,
        held: Index,
    },
    /// The sender holds that checkpoint of every document, but for those whose identities have these hashes.
    Word {
        nonce: u32,
        held: Index,
        damaged: Vec<[u8; 8]>,
    },
}

fn hash_of(peer: &Peer, doc: DocId) -> [u8; 8] {
    *blake3::hash(peer.replica.documents.identity(doc).as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

/// Whether a keeper has just said that it has these documents as of the checkpoint that is held here. If not, it asks one.
pub(super) fn is_assured(peer: &mut Peer, doomed: &[DocId]) -> bool {
    let now = peer.env.now;
    if let Some((at, damaged)) = &peer.folders.inquiry.word
        && now < *at + WORD_LASTS
        && doomed.iter().all(|&doc| !damaged.contains(&hash_of(peer, doc)))
    {
        peer.folders.inquiry.unanswered = 0;
        return true;
    }
    let Some(ledger) = peer.council.ledger().filter(|_| now >= peer.folders.inquiry.next_at) else { return false };
    let keepers = ledger.roster().members().filter(|it| it.holds_all() || ledger.voters().contains(&it.id));
    let in_contact = keepers.filter(|it| peer.network.contact().contains(it.id));
    let (mut keepers, inquiry) = (Vec::from_iter(in_contact.map(|it| it.id)), &mut peer.folders.inquiry);
    keepers.sort_by_key(|id| !ledger.voters().contains(id));
    if !keepers.is_empty() {
        let (keeper, nonce) = (keepers[inquiry.asked as usize % keepers.len()], peer.env.rng.random());
        (inquiry.asked, inquiry.unanswered) = (inquiry.asked + 1, inquiry.unanswered + 1);
        inquiry.next_at = now + LONGEST_PAUSE.min(REPEAT * inquiry.unanswered);
        inquiry.open.retain(|&(_, at)| now < at + SLOWEST_ANSWER);
        inquiry.open.push((nonce, now));
        send(peer, keeper, Message::Question { nonce, held: peer.replica.documents.progress.held().index });
    }
    false
}

fn send(peer: &mut Peer, to: PeerId, message: Message) {
    peer.mail.send(&mut peer.network, peer.council.ledger(), to, Addressee::Safekeeping, store::encode(&message));
}

pub(super) fn hear(peer: &mut Peer, from: PeerId, bytes: &[u8]) {
    let (documents, now) = (&peer.replica.documents, peer.env.now);
    let held = documents.progress.held().index;
    match postcard::from_bytes(bytes) {
        Ok(Message::Question { nonce, held: theirs }) => {
            let damaged = Vec::from_iter(documents.damaged().take(MOST_DAMAGED + 1).map(|doc| hash_of(peer, doc)));
            // A voter that has chosen few drops nothing until another keeper has given it this same word.
            let keeps_all =
                (peer.config.folders.is_all() || peer.council.status().voter) && documents.holding.has_all();
            if keeps_all
                && held >= theirs
                && damaged.len() <= MOST_DAMAGED
                && peer.readiness.has_the_fleets_text(&peer.situation())
            {
                send(peer, from, Message::Word { nonce, held, damaged });
            }
        }
        Ok(Message::Word { nonce, held: theirs, damaged }) => {
            // Past a write-off, a later checkpoint need not have all that an earlier one had.
            let has_all = theirs <= documents.progress.newest().index
                && documents.progress.write_offs(held.min(theirs), theirs).is_empty();
            let inquiry = &mut peer.folders.inquiry;
            if has_all && inquiry.open.iter().any(|&(asked, at)| asked == nonce && now < at + SLOWEST_ANSWER) {
                inquiry.word = Some((now, damaged));
                peer.folders.ask_at = Some(now);
            }
        }
        Err(_) => peer.env.counts.bump("garbage about a drop"),
    }
}
