//! A voter that has started may have to hear from every member. This is how its question and their answers are carried by
//! whichever laptops do the post.

use crate::base_protocol::{Answer, Presence};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What some laptops of one site have to say.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    /// With the voter that asks.
    pub question: Option<(PeerId, Vec<u8>)>,
    /// By who answers.
    pub answers: BTreeMap<PeerId, Vec<u8>>,
}

impl RollCall {
    pub fn add(&mut self, more: &RollCall) {
        self.question = self.question.take().or_else(|| more.question.clone());
        more.answers.iter().for_each(|(&from, answer)| _ = self.answers.entry(from).or_insert_with(|| answer.clone()));
    }

    pub(super) fn tell(self) -> Presence {
        let (asker, question) = self.question.map(|(asker, question)| (u32::from(asker.0), question)).unzip();
        let answers = self.answers.into_iter().map(|(from, sealed)| Answer { from: from.0.into(), sealed }).collect();
        Presence { question, asker, answers, ..Presence::default() }
    }

    /// The answers of those who were not running stay, since the voter may not have got them yet.
    pub(super) fn hear(&mut self, presence: &Presence, ledger: &Ledger) {
        let peer = |id: u32| ledger.roster().get(PeerId(id.try_into().ok()?)).map(|it| it.id);
        self.question = presence.asker.and_then(peer).zip(presence.question.clone());
        self.answers.retain(|from, _| !presence.peers.contains(&from.0.into()));
        self.answers.extend(presence.answers.iter().filter_map(|it| Some((peer(it.from)?, it.sealed.clone()))));
    }
}
