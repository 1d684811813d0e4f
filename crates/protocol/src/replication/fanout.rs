//! Passing what has happened to the documents on to all the links, and coding it only once where that pays.
//!
//! A busy hub has the links that keep up **restart** their coders together. From then on they are in step: each change is
//! predicted once, and every link only writes it down. So each must carry every change. One that its neighbour already has
//! goes as an **echo**, which is read and dropped. A link that falls behind, or would carry too many echoes, goes on by itself.
//! `journal/one-coder-for-a-hub.md` has the reasons.

use super::audience::Audience;
use super::batcher::Batcher;
use super::context::LinkContext;
use super::echo_debt::{FAST_DISCOUNT, discount};
use super::link::Link;
use super::offer::{Picks, can_keep_step, keep_step, offer_all};
use super::outgoing::Outgoing;
use super::passed::Passed;
use super::stretch::Stretch;
use crate::codec::ChangeEncoder;
use crate::env::DocEvent;
use crate::time::Time;
use std::time::Duration;

/// Links take changes in runs of so many at most. Each stays in step, or not, for a whole run.
const RUN_CHANGES: usize = Picks::BITS as usize;
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Links stay in step until that saves this many times less than it took to restart them.
const HYSTERESIS: usize = 4;

/// Which changes pass through this peer, and how many.
#[derive(Default)]
pub struct Fanout {
    pub passed: Passed,
    audience: Audience,
    /// Of this turn's [`LinkContext::news_bytes`].
    spent_bytes: usize,
    reviewed: Time,
    changes: usize,
    /// It falls by half at most in a review, since a turn that was held up looks like a lull.
    changes_per_second: usize,
}

impl Fanout {
    /// Tells each neighbour what has happened to the documents, or notes that it is owed.
    pub fn pass_on(&mut self, links: &mut [Link], events: &[DocEvent], cx: &mut LinkContext) {
        let news_bytes = cx.docs.thresholds().news_bytes.saturating_sub(self.spent_bytes);
        cx.news_bytes = news_bytes;
        self.audience.review(links);
        let mut run = Vec::with_capacity(events.len().min(RUN_CHANGES));
        for event in events {
            let DocEvent::Change(doc, change) = event else {
                self.pass_run(links, &mut run, cx);
                if let DocEvent::Retracted = event {
                    cx.docs.forget_recordings();
                    self.passed.retract(cx.docs.have(), links.iter_mut().flat_map(|link| &mut link.feed));
                }
                links.iter_mut().for_each(|link| link.pass_on(event, cx));
                continue;
            };
            let change = Outgoing::for_links(*doc, change, links.len());
            let is_large = change.unpacked_bytes > cx.docs.thresholds().limits.small_change_bytes;
            if is_large || run.len() == RUN_CHANGES {
                self.pass_run(links, &mut run, cx);
            }
            if is_large {
                let alone = [change];
                let stretches = Vec::from_iter(Stretch::all_in(&alone));
                for (link, serves) in self.share_out(links, &stretches, cx) {
                    offer_all(link, &stretches, serves, &self.passed, cx);
                }
                self.note_passed(links, &alone);
            } else {
                run.push(change);
            }
        }
        self.pass_run(links, &mut run, cx);
        self.spent_bytes += news_bytes - cx.news_bytes;
    }

    pub fn end_turn(&mut self) {
        self.spent_bytes = 0;
    }

    /// The links that serve any of these stretches, each with those.
    fn share_out<'a>(
        &mut self,
        links: &'a mut [Link],
        run: &[Stretch],
        cx: &LinkContext,
    ) -> impl Iterator<Item = (&'a mut Link, Picks)> + use<'a> {
        let mut serves = vec![0; links.len()];
        for (number, stretch) in run.iter().enumerate() {
            for at in self.audience.of_document(cx.docs.identity(stretch.changes[0].doc)) {
                serves[at] |= 1 << number;
            }
        }
        links.iter_mut().zip(serves).filter(|(_, serves)| *serves != 0)
    }

    /// Empties `run`.
    fn pass_run(&mut self, links: &mut [Link], run: &mut Vec<Outgoing>, cx: &mut LinkContext) {
        if run.is_empty() {
            return;
        }
        self.changes += run.len();
        if cx.now - self.reviewed >= REVIEW_EVERY {
            self.review(links, cx);
        }
        let (bytes, mut sharing) = (run.iter().map(Outgoing::coded_bytes).sum(), Vec::new());
        let stretches = Vec::from_iter(Stretch::all_in(run));
        for (link, serves) in self.share_out(links, &stretches, cx) {
            if link.batcher.encoder().is_shared() && can_keep_step(link, bytes, cx) {
                sharing.push(link);
            } else {
                offer_all(link, &stretches, serves, &self.passed, cx);
            }
        }
        for mut group in by_coder(sharing) {
            if HYSTERESIS * self.codings_saved(&group) < cx.docs.thresholds().shared_codings {
                let all = Picks::MAX >> (RUN_CHANGES - stretches.len());
                group.into_iter().for_each(|link| offer_all(link, &stretches, all, &self.passed, cx));
                continue;
            }
            let changes = run.iter().map(|it| (it.doc, &**cx.docs.identity(it.doc), it.change));
            let predictions = ChangeEncoder::predict_together(encoders(&mut group), changes);
            cx.docs.counts().add("coding shared", (run.len() * (group.len() - 1)) as u64);
            group.into_iter().for_each(|link| keep_step(link, run, &predictions, &self.passed, cx));
        }
        self.note_passed(links, run);
        drop(stretches);
        run.clear();
    }

    fn note_passed(&mut self, links: &[Link], changes: &[Outgoing]) {
        if links.iter().flat_map(|link| &link.feed).any(|feed| feed.may_follow) {
            self.passed.add(changes);
        }
    }

    /// Restarts the links that could be in step and are not, if that pays. A group that has most of them is left alone.
    fn review(&mut self, links: &mut [Link], cx: &mut LinkContext) {
        let millis = (cx.now - std::mem::replace(&mut self.reviewed, cx.now)).as_millis() as usize;
        let rate = (1000 * std::mem::take(&mut self.changes)).div_ceil(millis);
        self.changes_per_second = rate.max(self.changes_per_second / 2);
        let thresholds = cx.docs.thresholds();
        if self.changes_per_second * links.len() * FAST_DISCOUNT < thresholds.shared_codings {
            return;
        }
        let has_few_echoes = |link: &Link| link.echo_debt.is_under(thresholds.batch_bytes / 4, &link.batcher);
        let able = Vec::from_iter(links.iter_mut().filter(|link| can_keep_step(link, 0, cx) && has_few_echoes(link)));
        let half = able.len() / 2;
        let strays = by_coder(able).into_iter().filter(|group| group.len() <= half).flatten();
        let may_restart = |it: &Batcher| it.encoder().may_restart(thresholds.restart_changes / discount(it) as u64);
        let mut strays = Vec::from_iter(strays.filter(|link| may_restart(&link.batcher)));
        if self.codings_saved(&strays) >= thresholds.shared_codings {
            cx.docs.counts().add("coder restarted", strays.len() as u64);
            ChangeEncoder::restart_together(encoders(&mut strays));
        }
    }

    /// In a second, if these links are in step. Those of a fast link count for more.
    fn codings_saved(&self, links: &[&mut Link]) -> usize {
        self.changes_per_second * links.iter().skip(1).map(|link| discount(&link.batcher)).sum::<usize>()
    }
}

/// In groups that are in step.
fn by_coder(links: Vec<&mut Link>) -> Vec<Vec<&mut Link>> {
    let mut groups = Vec::<Vec<&mut Link>>::new();
    for link in links {
        match groups.iter_mut().find(|group| group[0].batcher.encoder().is_in_step_with(link.batcher.encoder())) {
            Some(group) => group.push(link),
            None => groups.push(vec![link]),
        }
    }
    groups
}

fn encoders<'a>(links: &'a mut [&mut Link]) -> Vec<&'a mut ChangeEncoder> {
    links.iter_mut().map(|link| link.batcher.encoder_mut()).collect()
}
