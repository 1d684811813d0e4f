//! The task that feeds the keeper: the neighbours' messages, changed tables, and slow timers.
//!
//! It sleeps for good in a fleet that has no attachments.

use super::{Attachments, Files, State};
use crate::keeper::{Keeper, Tariff};
use driftline_node::engine::{BackgroundNews, Spending};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until};

const NEWS_IN_A_STEP: usize = 256;
/// While the disk is full, or the tables have not all come.
const RETRY: Duration = Duration::from_secs(10);
/// Each blob is verified at 2 MiB a second: soon after a start, and then once a week.
const FIRST_SCRUB: Duration = Duration::from_secs(60);
const SCRUB_STEP: Duration = Duration::from_secs(1);
const RANGES_IN_A_SCRUB_STEP: u32 = 128;
const BETWEEN_SCRUBS: Duration = Duration::from_secs(7 * 86_400);

/// The tables give no word of checkpoints, so while anything waits for one they are looked at again, less and less often.
const AWAIT_CHECKPOINT: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(20);

/// What goes through every file is done no more often while the tables keep changing.
const BETWEEN_SURVEYS: Duration = Duration::from_secs(1);

/// An addition is listed again only if no line has named it at two looks so far apart. A shipmate may yet bring its line.
const UNLISTED_FOR: Duration = Duration::from_secs(300);

/// A file that has crossed a rename waits so long, since the documents' new names may come just after the tables.
const AUTHOR_FOLLOWS: Duration = Duration::from_secs(2);
/// Its author may be away, so each other peer does it too, after a random share of this more. The first spares the rest the work.
const OTHERS_FOLLOW: Duration = Duration::from_secs(20);

/// Runs until the engine stops. Timers run `clock_scale` times as fast as real time.
pub async fn run(attachments: Attachments, mut listener: UnboundedReceiver<BackgroundNews>, clock_scale: f64) {
    let Ok(mut edition) = attachments.0.engine.follow_tables().await else { return };
    let mut is_in_use = attachments.0.disk.path("").exists();
    if is_in_use || *edition.borrow() != 0 {
        edition.mark_changed();
    }
    let after = |time: Duration| Instant::now() + time.div_f64(clock_scale);
    let (mut news, mut retry_at, mut scrub_at) = (Vec::new(), None, None);
    let (mut unlisted, mut list_again_at) = (BTreeSet::new(), None);
    let (mut follow_at, mut has_followed) = (None, false);
    let (mut tidy_at, mut tidy_gap) = (None, AWAIT_CHECKPOINT.start);
    let (mut next_survey, mut survey_at) = (Instant::now(), None);
    // A laptop that is started each day may never finish a pass, so the first begins anywhere.
    let mut first_share = Some(usize::from(driftline_node::random::<1>()[0]));
    loop {
        let (mut reads, mut retries, mut scrubs, mut is_hurried) = (false, false, false, false);
        tokio::select! {
            count = listener.recv_many(&mut news, NEWS_IN_A_STEP) => if count == 0 { return },
            Ok(()) = edition.changed() => {
                (reads, tidy_gap, is_hurried) = (true, AWAIT_CHECKPOINT.start, Instant::now() < next_survey);
            }
            Some(()) = due(survey_at) => reads = true,
            () = attachments.0.wake.notified() => {
                retry_at.get_or_insert_with(|| after(RETRY));
                continue;
            }
            Some(()) = due(retry_at) => (reads, retries, retry_at) = (true, true, None),
            Some(()) = due(scrub_at) => scrubs = true,
            Some(()) = due(follow_at) => {
                has_followed = attachments.follow_moves().await.unwrap_or(false);
                (reads, follow_at) = (true, None);
            }
            Some(()) = due(tidy_at) => {
                let _or_next_time = (attachments.tidy().await, attachments.tell_of_replacement().await);
                (reads, tidy_at, tidy_gap) = (true, None, tidy_gap.mul_f64(1.1).min(AWAIT_CHECKPOINT.end));
            }
            Some(()) = due(list_again_at) => {
                let _or_next_time = attachments.list_again(std::mem::take(&mut unlisted)).await;
                (reads, list_again_at) = (true, None);
            }
        }
        let standing = if reads { attachments.refresh().await.ok() } else { None };
        let surveys = reads && !is_hurried;
        if surveys {
            (next_survey, survey_at) = (after(BETWEEN_SURVEYS), None);
        } else if reads {
            survey_at = Some(next_survey);
        }
        // Other features have tables too.
        is_in_use |= retries || reads && standing.as_ref().is_none_or(|it| it.has_tables);
        if !is_in_use && news.is_empty() {
            continue;
        }
        if reads && !standing.as_ref().is_some_and(|it| it.is_complete) {
            retry_at.get_or_insert_with(|| after(RETRY));
        }
        if let Some(standing) = standing.as_ref().filter(|it| surveys && it.is_complete && follow_at.is_none()) {
            let authors = attachments.glance(|state| state.keeper.catalog().authors_of_strays(&standing.chosen)).await;
            let share = f64::from(driftline_node::random::<1>()[0]) / 256.0;
            let wait = match authors.contains(&standing.stamp.by) {
                _ if std::mem::take(&mut has_followed) => Duration::ZERO,
                true => AUTHOR_FOLLOWS,
                false => 2 * AUTHOR_FOLLOWS + OTHERS_FOLLOW.mul_f64(share),
            };
            follow_at = (!authors.is_empty()).then(|| after(wait));
        }
        let copy = standing.as_ref().filter(|it| it.has_tables).and_then(|it| Some((it.stamp.by, it.unrecorded_copy?)));
        let operator = standing.filter(|it| it.is_operator).map(|it| it.stamp.by);
        let (news, share) = (std::mem::take(&mut news), first_share.filter(|_| scrubs));
        let step = attachments.step(move |State { keeper, arrivals, .. }| {
            news.into_iter().for_each(|news| hear(keeper, news));
            if retries {
                keeper.try_again();
            }
            let blobs = keeper.store().blobs();
            let start = share.and_then(|share| blobs.iter().nth(blobs.len() * share / 256).copied());
            let has_more_to_scrub = scrubs && keeper.scrub(start, RANGES_IN_A_SCRUB_STEP);
            let own = || keeper.unlisted().into_iter().chain(keeper.out_of_sight());
            let unlisted = surveys.then(|| own().chain(arrivals.orphans().map(|it| it.0)));
            let unlisted = unlisted.map(|entries| BTreeSet::from_iter(entries.map(|it| it.id)));
            let is_untold = || operator.is_some_and(|me| keeper.catalog().has_untold_emptyings(me));
            let is_an_untold_copy = copy.is_some_and(|it| !keeper.catalog().replacements().contains(&it));
            let waits = surveys && (keeper.awaits_checkpoint() || is_untold() || is_an_untold_copy);
            (has_more_to_scrub, !keeper.store().blobs().is_empty(), unlisted, waits)
        });
        let (has_more_to_scrub, has_blobs, now_unlisted, waits) = step.await;
        if waits {
            tidy_at = Some(tidy_at.into_iter().fold(after(tidy_gap), Instant::min));
        }
        if scrubs {
            let is_first = first_share.take_if(|_| !has_more_to_scrub).is_some();
            scrub_at = Some(after(if has_more_to_scrub || is_first { SCRUB_STEP } else { BETWEEN_SCRUBS }));
        } else if has_blobs {
            scrub_at.get_or_insert_with(|| after(FIRST_SCRUB));
        }
        match now_unlisted {
            Some(now) if list_again_at.is_some() => unlisted.retain(|id| now.contains(id)),
            Some(now) if !now.is_empty() => (unlisted, list_again_at) = (now, Some(after(UNLISTED_FOR))),
            _ => {}
        }
    }
}

fn hear(keeper: &mut Keeper<Files>, news: BackgroundNews) {
    match news {
        BackgroundNews::Neighbours(all, Spending { is_metered, is_near_budget }) => {
            keeper.set_neighbours(&all, Tariff { is_metered, is_near_budget })
        }
        BackgroundNews::Happening(happening) => keeper.handle(happening),
    }
}

async fn due(at: Option<Instant>) -> Option<()> {
    sleep_until(at?).await;
    Some(())
}
