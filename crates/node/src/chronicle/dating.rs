//! Making the next chapter of what a peer shows. No time is guessed: where a stamp is lost, a moment spans all that it could be.

use super::progress::Times;
use super::record::{Chapter, Moment, Progress, Stamp, Step, Told, Writer};
use super::stamping::Typing;
use driftline_protocol::chronicle::{self, Arrival, Player, Recording, Shown, is_within};
use driftline_text::Id;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Beyond this many streams, the changes of an undone compaction are listed a second time, after a gap.
const MOST_COMPACTED_TIPS: usize = 32;

/// Which stamp belongs to which change of a copy.
struct Matches {
    by_change: FxHashMap<Id, usize>,
    /// The stamps whose changes the copy has, in order.
    found: Vec<usize>,
}

impl Matches {
    fn of(stamps: &[Stamp], copy: &Recording) -> Matches {
        let by_change = FxHashMap::from_iter(stamps.iter().enumerate().filter_map(|(at, it)| Some((it.change?, at))));
        let all = copy.outline(0).chain(copy.outline(1));
        let mut found = Vec::from_iter(all.filter_map(|(id, _)| by_change.get(&id).copied()));
        found.sort_unstable();
        Matches { by_change, found }
    }

    fn next_from(&self, stamp: usize) -> Option<usize> {
        self.found.get(self.found.partition_point(|&it| it < stamp)).copied()
    }
}

fn tips_of(copy: &Recording) -> Vec<Id> {
    let mut tips = BTreeMap::new();
    tips.extend(copy.outline(0).chain(copy.outline(1)).map(|(id, _)| (id.stream, id)));
    tips.into_values().collect()
}

/// How many there are up to the last that is true.
fn through_last(all: impl Iterator<Item = bool>) -> usize {
    all.enumerate().filter(|(_, it)| *it).last().map_or(0, |(at, _)| at + 1)
}

/// A chapter that is yet to be recorded.
pub struct Dated {
    pub chapter: Chapter,
    pub told: Told,
    /// At the text that it leads to.
    pub player: Player,
    /// It does not begin where the last one ended.
    pub follows_a_gap: bool,
    /// The copy lacks changes that have been stamped. This is the time of the first.
    pub missed_ms: Option<u64>,
}

/// Takes a long telling in several chapters, so that it is never in memory whole. The last is the one that is [`Dated`].
pub struct Openings<'a> {
    /// A chapter ends with the first moment that takes it beyond this, and beyond an eighth of the text, whose checksum that costs.
    pub bytes: usize,
    /// With a player at its end, and whether the first [follows a gap](Dated::follows_a_gap).
    pub take: &'a mut dyn FnMut(Chapter, &Player, bool),
}

/// How much of what is shown a chapter has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    All,
    /// It ends with the last change that the orders to erase cover.
    Erased,
    /// It begins there.
    AfterTheErased,
}

pub fn date(
    progress: &Progress,
    stamps: &[Stamp],
    shown: Shown,
    extent: Extent,
    times: Times,
    openings: Openings,
) -> Dated {
    let (Shown { mut copy, next, reach, erasure, .. }, erases) = (shown, extent == Extent::AfterTheErased);
    let (matches, is_newer_base) = (Matches::of(stamps, &copy), copy.level > progress.told.level);
    let is_untold_base = is_newer_base && copy.level > progress.excused && times.started >= progress.told_ms;
    let mut told = Told { level: reach, tips: tips_of(next.as_ref().unwrap_or(&copy)) };
    // A crash can undo a compaction, and its changes must not pass for new ones then.
    let compacted =
        progress.told.tips.iter().filter(|tip| next.is_none() && told.tips.iter().all(|it| it.stream != tip.stream));
    told.tips.extend(Vec::from_iter(compacted.take(MOST_COMPACTED_TIPS)));
    let stamp_of = |id: &Id| matches.by_change.get(id).copied();
    let unseen = stamps.iter().filter(|it| it.change.is_none()).map(|it| it.moment.at_ms()).max().unwrap_or(0);
    let on_this_base =
        progress.found.iter().find(|it| is_newer_base && it.told.level == copy.level && it.at_ms >= unseen);
    // No note has been lost since this time.
    let horizon = Some(unseen.max(times.started)).filter(|&it| it >= progress.told_ms).unwrap_or(times.now);
    let is_sure = |id: &Id| {
        let moment = stamp_of(id).map(|at| stamps[at].moment);
        match on_this_base {
            Some(found) => moment.map_or(!is_within(&found.told.tips, *id), |it| it.serial > found.serial),
            None => moment.is_some_and(|it| it.earliest_ms() >= horizon),
        }
    };
    let erases_all = erases && erasure.unbounded.is_some_and(|it| !progress.erasures.contains(&it));
    let known = [0, 1].map(|list| {
        let unstamped = copy.outline(list).take_while(|(id, _)| stamp_of(id).is_none() && progress.end.is_some());
        through_last(unstamped.map(|(id, _)| is_within(&progress.told.tips, id)))
    });
    let covered = [0, 1]
        .map(|list| through_last(copy.outline(list).map(|(id, basis)| erases_all || erasure.may_cover(id, basis))));
    let unsure = [0, 1].map(|list| copy.outline(list).take_while(|(id, _)| !is_sure(id)).count());
    let is_from_before = |id: &Id| progress.end.is_none() && stamp_of(id).is_none();
    let older_than_the_base = [0, 1]
        .map(|list| through_last(copy.outline(list).map(|(id, basis)| is_from_before(&id) && basis < copy.level)));

    let (mut player, lists) = copy.begin();
    let mut lists = lists.map(Iterator::peekable);
    lists.iter_mut().zip(known).for_each(|(list, count)| list.take(count).for_each(|change| player.skip(&change)));
    let before = player.checksum();
    let follows_a_gap = match progress.end {
        // A word may have come and gone in a gap, so equal texts do not prove that there was none.
        Some(end) => end != before || is_untold_base,
        None => is_newer_base || !progress.has_begun && before.bytes > 0,
    };
    // Changes that were shown on another base would give texts on this one that nobody has seen.
    let mut left_out = [0, 1].map(|list| {
        let may_have_a_secret = erases || follows_a_gap || progress.end.is_none();
        let is_first_erasure = extent == Extent::Erased && progress.erasures.is_empty();
        let covered = if may_have_a_secret && !is_first_erasure { covered[list] } else { 0 };
        covered
            .max(older_than_the_base[list])
            .max(if follows_a_gap && is_newer_base { unsure[list] } else { 0 })
            .saturating_sub(known[list])
    });
    let time_of = |stamp: Option<usize>| stamp.map_or(times.now, |at| stamps[at].moment.earliest_ms());
    let since_ms = match follows_a_gap {
        true if is_newer_base => on_this_base.map_or(horizon, |it| it.at_ms),
        true => horizon.min(time_of(matches.next_from(0))),
        false => progress.recorded.at_ms(),
    };
    // An earlier run may have listed ids that the files lack.
    let earlier = match progress.recorded.serial.max(times.begun) {
        serial if erases || follows_a_gap => (serial + 1).max(times.started),
        _ if progress.end.is_some() => progress.recorded.serial,
        serial => serial,
    };
    let chapter = Chapter { earlier, before, since_ms, told_ms: times.now, ..Chapter::default() };
    let mut draft = Draft { chapter, moment: Moment::at_serial(earlier), end: 0, sure_ms: progress.told_ms, bytes: 0 };
    let mut end_a_long_chapter = |draft: &mut Draft, player: &Player| {
        if let Some(chapter) = draft.end_beyond(openings.bytes.max(player.bytes() as usize / 8), player) {
            (openings.take)(chapter, player, follows_a_gap);
        }
    };
    let (mut next_stamp, mut left, mut is_past_the_start) = (0, Some(0), progress.end.is_some());
    let pass = |draft: &mut Draft, lost: &[Stamp], until: u64| {
        for Stamp { change, moment, .. } in lost.iter().filter(|it| it.count.is_some()) {
            let horizon = on_this_base.filter(|it| moment.serial <= it.serial).map_or(horizon, |it| it.at_ms);
            let latest = if change.is_some() { until.min(horizon).max(moment.at_ms()) } else { moment.at_ms() };
            if latest > moment.earliest_ms() {
                draft.begin(moment.spanning(moment.earliest_ms(), latest));
                draft.chapter.moments.push((draft.moment, Vec::new()));
            }
        }
    };
    let mut unstamped = Typing::default();
    let mut to_cover = [0, 1].map(|list| covered[list].saturating_sub(known[list]));
    while extent != Extent::Erased || to_cover != [0, 0] || left_out != [0, 0] {
        let heads = [0, 1].map(|list| lists[list].peek().map(|it| (stamp_of(&it.span().start), list)));
        let Some((stamp, list)) = heads.into_iter().flatten().min() else { break };
        let change = lists[list].next().expect("it has a head");
        let arrival = Arrival::of(&change);
        to_cover[list] = to_cover[list].saturating_sub(1);
        if let Some(at) = stamp.filter(|&at| at >= next_stamp) {
            pass(&mut draft, &stamps[next_stamp..at], time_of(stamp));
            draft.begin(stamps[at].moment);
            unstamped = Typing::default();
            (next_stamp, left, is_past_the_start) = (at + 1, stamps[at].count.map(|it| it.saturating_sub(1)), true);
            if left.is_none() {
                // Its serial has been given out as an id.
                draft.moment = stamps[at].moment;
            }
        } else if left.map_or(arrival.is_key, |left| left > 0) {
            left = left.map(|left| left - 1);
        } else {
            if let Some(start) = on_this_base.filter(|it| !is_within(&it.told.tips, arrival.change)) {
                // It came after that start, and so after all that was stamped before.
                let count = stamps[next_stamp..].iter().take_while(|it| it.moment.serial <= start.serial).count();
                pass(&mut draft, &stamps[next_stamp..][..count], start.at_ms);
                next_stamp += count;
            }
            let latest = time_of(matches.next_from(next_stamp));
            let (earliest, latest) = match draft.sure_ms {
                sure if !is_past_the_start && is_within(&progress.told.tips, arrival.change) => (0, sure),
                sure => (sure, if horizon > sure { latest.min(horizon) } else { latest }),
            };
            let found = progress.found.iter().find(|it| is_within(&it.told.tips, arrival.change));
            let found = found.filter(|_| !is_within(&progress.told.tips, arrival.change));
            let (earliest, latest) = found.map_or((earliest, latest), |found| {
                let since_ms = if times.damaged < progress.told_ms.max(1) { found.since_ms } else { 0 };
                let next = matches.next_from(next_stamp).filter(|&at| stamps[at].moment.serial <= found.serial);
                (earliest.max(since_ms), if next.is_some() { time_of(next) } else { found.at_ms })
            });
            // Otherwise the clock has been set back, by any amount.
            let (earliest, latest) = if earliest <= latest { (earliest, latest) } else { (0, earliest) };
            let moment = Moment::default()
                .spanning(earliest, latest)
                .following(draft.moment.serial.max(times.damaged).max(times.begun));
            (draft.moment, left) = (moment.beginning_a_version(unstamped.begins_version(arrival, None)), Some(0));
        }
        if left_out == [0, 0] {
            end_a_long_chapter(&mut draft, &player);
            player.play(&change, |step| draft.add(step));
            continue;
        }
        player.skip(&change);
        left_out[list] = left_out[list].saturating_sub(1);
        if left_out == [0, 0] {
            let Draft { chapter, moment, .. } = &mut draft;
            (chapter.before, chapter.moments) = (player.checksum(), Vec::new());
            (chapter.earlier, chapter.since_ms) = (moment.serial.max(earlier), moment.at_ms().max(since_ms));
        }
    }
    if extent != Extent::Erased {
        pass(&mut draft, &stamps[next_stamp..], times.now);
    }
    if let Some(next) = next.filter(|_| extent != Extent::Erased) {
        draft.begin(progress.next_moment(times).beginning_a_version(true));
        end_a_long_chapter(&mut draft, &player);
        player.turn_to(next.finish(), |step| draft.add(step));
    }
    let is_missed = |(at, it): &(usize, &Stamp)| it.change.is_some() && matches.next_from(*at) != Some(*at);
    let missed_ms = stamps.iter().enumerate().find(is_missed).map(|(_, it)| it.moment.earliest_ms());
    Dated { chapter: Chapter { after: player.checksum(), ..draft.chapter }, told, player, follows_a_gap, missed_ms }
}

struct Draft {
    chapter: Chapter,
    /// That of the next step.
    moment: Moment,
    /// The position at which the last step ended.
    end: usize,
    /// The last time at which the text is known.
    sure_ms: u64,
    /// About what its steps take in memory.
    bytes: usize,
}

impl Draft {
    /// The chapter so far, if it has more than `bytes`, and the next step begins a later moment.
    fn end_beyond(&mut self, bytes: usize, player: &Player) -> Option<Chapter> {
        let &(last, _) =
            self.chapter.moments.last().filter(|(last, _)| self.bytes > bytes && last.serial < self.moment.serial)?;
        let (earlier, after) = (self.chapter.latest(), player.checksum());
        let next = Chapter {
            earlier,
            before: after,
            since_ms: last.at_ms(),
            told_ms: self.chapter.told_ms,
            ..Chapter::default()
        };
        self.bytes = 0;
        Some(Chapter { after, told_ms: last.at_ms(), ..std::mem::replace(&mut self.chapter, next) })
    }

    fn begin(&mut self, moment: Moment) {
        (self.moment, self.sure_ms) = (moment.following(self.moment.serial), moment.at_ms());
    }

    fn add(&mut self, chronicle::Step { ids, position, deleted, inserted }: chronicle::Step) {
        let moments = &mut self.chapter.moments;
        if deleted.is_empty() && inserted.is_empty() {
            return;
        } else if moments.last().is_none_or(|(last, _)| *last != self.moment) {
            moments.push((self.moment, Vec::with_capacity(1)));
        }
        self.bytes += deleted.len() + inserted.len();
        let (_, steps) = moments.last_mut().expect("there is one");
        let writer = ids.map_or(Writer::Unknown, Writer::Ids);
        if let Some(last) = steps.last_mut()
            && let Some(both) = last.writer.and(writer)
            && join(last, self.end, position, deleted, inserted)
        {
            last.writer = both;
        } else {
            self.bytes += size_of::<Step>();
            steps.push(Step { writer, position, deleted: deleted.into(), inserted: inserted.into() });
        }
        self.end = position + inserted.chars().count();
    }
}

/// Makes one step of two, if the second goes on at the `end` of the first.
fn join(last: &mut Step, end: usize, position: usize, deleted: &str, inserted: &str) -> bool {
    // Moving a long deletion along for each backspace would be quadratic.
    if last.inserted.len() + last.deleted.len() > 1024 {
        return false;
    }
    if position == end {
        last.deleted += deleted;
        last.inserted += inserted;
    } else if last.inserted.is_empty() && inserted.is_empty() && position + deleted.chars().count() == end {
        last.deleted.insert_str(0, deleted);
        last.position = position;
    } else {
        return false;
    }
    true
}
