//! At a metered site, a document that a client reads counts as open for a minute. So a second read is current.

use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::time::Time;
use std::collections::VecDeque;
use std::time::Duration;

const OPEN_FOR: Duration = Duration::from_secs(60);
/// A client that reads every document must not open them all.
const MOST_OPEN: usize = 8;

/// Each with when it closes, soonest first.
#[derive(Default)]
pub(super) struct RecentReads(VecDeque<(DocId, Time)>);

impl RecentReads {
    /// Unless the site `is_metered`, the document only stays open, if it is.
    pub fn note(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId, is_metered: bool) {
        match self.0.iter().position(|&(open, _)| open == doc) {
            Some(at) => _ = self.0.remove(at),
            None if is_metered => documents.demand_mut().want(&mut env.effects, doc),
            None => return,
        }
        self.0.push_back((doc, env.now + OPEN_FOR));
        self.close_old(env, documents);
    }

    /// It needs no timer, since the keepalive brings a poll.
    pub fn close_old(&mut self, env: &mut Env, documents: &mut Documents) {
        while let Some(&(doc, _)) = self.0.front().filter(|&&(_, until)| until <= env.now || self.0.len() > MOST_OPEN) {
            self.0.pop_front();
            documents.demand_mut().unwant(&mut env.effects, doc);
        }
    }
}
