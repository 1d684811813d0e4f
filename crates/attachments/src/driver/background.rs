//! The task that feeds the keeper: the neighbours' messages, changed tables, and two slow timers.
//!
//! It sleeps for good in a fleet that has no attachments.

use super::Attachments;
use crate::keeper::Tariff;
use driftline_node::engine::{BackgroundNews, Spending};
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

/// Runs until the engine stops. Timers run `clock_scale` times as fast as real time.
pub async fn run(attachments: Attachments, mut listener: UnboundedReceiver<BackgroundNews>, clock_scale: f64) {
    let Ok(mut edition) = attachments.0.engine.follow_tables().await else { return };
    edition.mark_changed();
    let after = |time: Duration| Instant::now() + time.div_f64(clock_scale);
    let (mut news, mut retry_at, mut scrub_at) = (Vec::new(), None, None);
    // A laptop that is started each day may never finish a pass, so the first begins anywhere.
    let mut first_share = Some(usize::from(driftline_node::random::<1>()[0]));
    loop {
        let (mut reads, mut retries, mut scrubs) = (false, false, false);
        tokio::select! {
            count = listener.recv_many(&mut news, NEWS_IN_A_STEP) => if count == 0 { return },
            Ok(()) = edition.changed() => reads = true,
            () = attachments.0.wake.notified() => {
                retry_at.get_or_insert_with(|| after(RETRY));
                continue;
            }
            Some(()) = due(retry_at) => (reads, retries, retry_at) = (true, true, None),
            Some(()) = due(scrub_at) => scrubs = true,
        }
        if news.is_empty() && *edition.borrow() == 0 && !retries && !scrubs && scrub_at.is_none() {
            continue;
        }
        let is_behind = reads && !attachments.refresh().await.is_ok_and(|it| it.is_complete);
        let (news, share) = (std::mem::take(&mut news), first_share.filter(|_| scrubs));
        let step = attachments.step(move |state| {
            let keeper = &mut state.keeper;
            for news in news {
                match news {
                    BackgroundNews::Neighbours(all, Spending { is_metered, is_near_budget }) => {
                        keeper.set_neighbours(&all, Tariff { is_metered, is_near_budget })
                    }
                    BackgroundNews::Happening(happening) => keeper.handle(happening),
                }
            }
            if retries {
                keeper.try_again();
            }
            let blobs = keeper.store().blobs();
            let start = share.and_then(|share| blobs.iter().nth(blobs.len() * share / 256).copied());
            let has_more_to_scrub = scrubs && keeper.scrub(start, RANGES_IN_A_SCRUB_STEP);
            (has_more_to_scrub, !keeper.store().blobs().is_empty())
        });
        let (has_more_to_scrub, has_blobs) = step.await;
        if scrubs {
            let is_first = first_share.take_if(|_| !has_more_to_scrub).is_some();
            scrub_at = Some(after(if has_more_to_scrub || is_first { SCRUB_STEP } else { BETWEEN_SCRUBS }));
        } else if has_blobs {
            scrub_at.get_or_insert_with(|| after(FIRST_SCRUB));
        }
        if is_behind {
            retry_at.get_or_insert_with(|| after(RETRY));
        }
    }
}

async fn due(at: Option<Instant>) -> Option<()> {
    sleep_until(at?).await;
    Some(())
}
