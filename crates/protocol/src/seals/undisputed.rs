//! The part of a choice's [last check](super::proof) that asks who changed what. A sentence is in dispute only if both sides
//! are known to have changed it. A choice that would delete, revert or bring back any other is withheld.
//!
//! Ids say most of that: a letter that stands, and that only one side has, was added by that side, and one that is gone was
//! deleted by the other. What both have deleted leaves no trace. So a sentence that was typed anew counts as a version of
//! another only if the two stand in one place, and nothing else there is as much like either.

use super::letters::{Letter, Place, Word, line_breaks};
use super::proof::{Evidence, Party, texts};
use super::sentences::{self, Sentence};
use driftline_text::Id;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Where more sentences would have to be compared, no choice is offered.
const MOST_COMPARED: usize = 20_000;
/// If more ids are missing at the edge of a line, they may have been a whole line.
const LONGEST_CUT_WORD: u64 = 16;

/// Whether the `result` differs from the passage only in sentences that are in dispute.
pub fn are_spared(evidence: &Evidence, result: &[Word]) -> bool {
    let [own, rivals @ ..] = evidence.parties else { return true };
    // The sides of a dispute have no ids. Its author has said that they are rivals.
    if !own.has_ids {
        return true;
    }
    let stays = BTreeSet::from_iter(result.iter().flat_map(Word::places));
    let returns = BTreeSet::from_iter(gone(result));
    let duels = Vec::from_iter(rivals.iter().map(|rival| Duel::new(evidence, own, rival)));
    let may_return = |it: Range<usize>| {
        let sentence = &own.words[it.clone()];
        !gone(sentence).any(|id| returns.contains(&id))
            || duels.iter().any(|duel| duel.has_changed(&it) || duel.is_retyped_in_place(&it))
                && (duels.iter().any(|duel| duel.replaces_a_version(&it, &stays))
                    || !(evidence.may_have_been_moved)(sentence))
    };
    let spares = |duel: &Duel| duel.deletes_only_versions(&stays) && duel.moves_nothing(result);
    sentences::split(&own.words, !evidence.is_open[0]).into_iter().all(may_return)
        && duels.iter().filter(|it| it.rival.has_ids).all(spares)
}

fn letters<'a>(words: &'a [Word]) -> impl Iterator<Item = &'a Letter> {
    words.iter().flat_map(|word| word.letters)
}

fn gone<'a>(words: &'a [Word]) -> impl Iterator<Item = Id> + 'a {
    letters(words).filter_map(|it| if let Place::Deleted(id) = it.place { id } else { None })
}

/// A stop does not count, since whoever types "hours. Never refuel" before an old one has given it to a new sentence.
fn has_lost_a_letter(sentence: &[Word]) -> bool {
    let is_all_marks = !letters(sentence).any(|it| it.c.is_alphanumeric());
    letters(sentence).any(|it| matches!(it.place, Place::Deleted(Some(_))) && (is_all_marks || it.c.is_alphanumeric()))
}

fn is_all_gone(sentence: &[Word]) -> bool {
    letters(sentence).all(|it| it.at().is_none())
}

fn with_spaces<'a>(words: &'a [Word]) -> impl Iterator<Item = &'a Letter> {
    let head = words.first().map_or(&[][..], |it| it.before);
    head.iter().chain(words.iter().flat_map(|word| word.letters.iter().chain(word.after)))
}

/// With the spaces between its words.
fn inside<'a>(sentence: &'a [Word]) -> impl Iterator<Item = &'a Letter> + Clone {
    sentence[0].letters.iter().chain(sentence[1..].iter().flat_map(|word| word.before.iter().chain(word.letters)))
}

/// The chosen side and one rival.
struct Duel<'a> {
    evidence: &'a Evidence<'a>,
    own: &'a Party<'a>,
    rival: &'a Party<'a>,
    /// The rival's sentences.
    theirs: Vec<Sentence>,
    /// For the first word of a sentence of the chosen side, the words of the rival's version.
    versions: BTreeMap<usize, Range<usize>>,
    /// The places of the letters that both have.
    shared: BTreeSet<usize>,
    /// For each word of each, the last of those in an earlier word.
    anchors: [Vec<Option<usize>>; 2],
    /// What the chosen side has deleted from sentences of which the rival has more, and the id after each.
    cut: [BTreeSet<Id>; 2],
    /// The chosen side's seals name only this sentence, by its first word, and no letter shows what it has changed there.
    unexplained: Option<usize>,
}

impl<'a> Duel<'a> {
    fn new(evidence: &'a Evidence<'a>, own: &'a Party<'a>, rival: &'a Party<'a>) -> Duel<'a> {
        let theirs = sentences::pair(&own.words, &rival.words, evidence.is_open);
        let versions = theirs.iter().filter_map(|it| Some((it.ours.as_ref()?.start, it.words.clone()))).collect();
        let [ours, others] = [own, rival].map(|it| BTreeSet::from_iter(it.letters.iter().filter_map(Letter::at)));
        let shared = &ours & &others;
        let anchors = [own, rival].map(|party| {
            let last = |word: &Word| word.places().filter(|at| shared.contains(at)).last();
            Vec::from_iter(party.words.iter().scan(None, |at, word| Some(std::mem::replace(at, last(word).or(*at)))))
        });
        let cut = theirs.iter().map(|it| &rival.words[it.words.clone()]).filter(|it| !is_all_gone(it));
        let cut = cut.flat_map(inside).filter(|it| it.at().is_none()).filter_map(|it| evidence.id(it));
        let cut = [0, 1].map(|step| cut.clone().map(|id| id.plus(step)).collect());
        let mut duel = Duel { evidence, own, rival, theirs, versions, shared, anchors, cut, unexplained: None };
        let mut named = sentences::split(&own.words, !evidence.is_open[0]);
        named.retain(|it| {
            letters(&own.words[it.clone()]).filter_map(|it| evidence.id(it)).any(|id| own.named.contains(id))
        });
        if let [only] = &named[..]
            && !own.only_adds
            && !own.letters.iter().any(|it| duel.is_added(it))
            && gone(&rival.words).next().is_none()
        {
            duel.unexplained = Some(only.start);
        }
        duel
    }

    /// By the chosen side, if that has this letter.
    fn is_added(&self, letter: &Letter) -> bool {
        let is_known = |at: usize| self.rival.is_whole || self.evidence.added.contains(self.evidence.ids[at]);
        letter.at().is_some_and(|at| !self.shared.contains(&at) && is_known(at))
    }

    /// Whether the chosen side is known to have changed this `sentence` of its own.
    fn has_changed(&self, sentence: &Range<usize>) -> bool {
        let words = &self.own.words[sentence.clone()];
        let version = self.versions.get(&sentence.start).map(|it| &self.rival.words[it.clone()]);
        let is_one_with = |version: &[Word]| self.shares_a_letter(version) || self.go_on_alike(words, version);
        let was_beside_a_cut = |id: Id| self.cut[0].contains(&id.plus(1)) || self.cut[1].contains(&id);
        inside(words).any(|it| self.is_added(it))
            || gone(words).any(was_beside_a_cut)
            || version.is_some_and(|it| is_one_with(it) && gone(it).next().is_some())
            || self.unexplained == Some(sentence.start) && self.has_cut(words, version)
    }

    /// Whether it has deleted from these `words` what the rival has deleted too. Older edits leave gaps in its ids as well, and
    /// so does the delete of the line above. So a gap counts only if nothing else explains this side's seal.
    fn has_cut(&self, words: &[Word], version: Option<&[Word]>) -> bool {
        let evidence = self.evidence;
        let (before, after) = (words[0].before, words[words.len() - 1].after);
        if self.own.has_cut_the_end && line_breaks(after) > 0 {
            return false;
        }
        let all = Vec::from_iter(with_spaces(words).map(|it| evidence.id(it)));
        let inner = &all[before.len()..all.len() - after.len()];
        let left = before.last().map_or(evidence.neighbours[0], |it| evidence.id(it));
        let right = after.first().map_or(evidence.neighbours[1], |it| evidence.id(it));
        let is_a_gap = |a: Option<Id>, b: Option<Id>| {
            let is_named = [a, b].into_iter().flatten().all(|id| self.own.named.contains(id));
            is_named && a.zip(b).is_none_or(|(a, b)| a.plus(1) != b)
        };
        let edges = [(left, inner[0]), (inner[inner.len() - 1], right)];
        let mut has_a_gap = inner.windows(2).any(|it| is_a_gap(it[0], it[1]));
        for (edge, (a, b)) in edges.into_iter().enumerate().filter(|&(_, (a, b))| is_a_gap(a, b)) {
            let outermost = |words: &[Word]| {
                let word = words[edge * (words.len() - 1)];
                (word.text(), word.letters[edge * (word.letters.len() - 1)].place)
            };
            let differs = |[a, b]: [(String, Place); 2]| a.0 != b.0 && a.1 != b.1;
            let is_long = a.zip(b).is_some_and(|(a, b)| a.stream == b.stream && a.plus(LONGEST_CUT_WORD) < b);
            if self.goes_on(words)[edge] || !is_long && version.is_some_and(|it| differs([it, words].map(outermost))) {
                has_a_gap = true;
            } else if a.and(b).is_some() {
                return false;
            }
        }
        has_a_gap
    }

    /// Whether the rival has typed this `sentence` anew as it was, as a change to the rest of its line may do.
    fn is_retyped_in_place(&self, sentence: &Range<usize>) -> bool {
        let (ours, Some(version)) = (&self.own.words[sentence.clone()], self.versions.get(&sentence.start)) else {
            return false;
        };
        texts(ours) == texts(&self.rival.words[version.clone()]) && self.stand_in_one_place(sentence, version)
    }

    fn stand_in_one_place(&self, ours: &Range<usize>, theirs: &Range<usize>) -> bool {
        self.anchors[0][ours.start] == self.anchors[1][theirs.start]
    }

    fn shares_a_letter(&self, sentence: &[Word]) -> bool {
        sentence.iter().flat_map(Word::places).any(|at| self.shared.contains(&at))
    }

    /// Whether a side's `sentence` goes on in the text before the passage, and whether in that after it.
    fn goes_on(&self, sentence: &[Word]) -> [bool; 2] {
        let (first, last) = (&sentence[0], &sentence[sentence.len() - 1]);
        let is = |word: &Word, edge: Option<&Word>| edge.is_some_and(|it| std::ptr::eq(it, word));
        let sides = [&self.own.words, &self.rival.words];
        [
            self.evidence.is_open[0] && line_breaks(first.before) == 0 && sides.iter().any(|it| is(first, it.first())),
            self.evidence.is_open[1] && line_breaks(last.after) == 0 && sides.iter().any(|it| is(last, it.last())),
        ]
    }

    /// Whether the rival has added the line break after its `sentence`.
    fn has_its_own_end(&self, sentence: &[Word]) -> bool {
        let mut breaks = sentence[sentence.len() - 1].after.iter().filter(|it| it.c == '\n').filter_map(Letter::at);
        breaks.any(|at| !self.shared.contains(&at))
    }

    fn go_on_alike(&self, ours: &[Word], theirs: &[Word]) -> bool {
        std::iter::zip(self.goes_on(ours), self.goes_on(theirs)).any(|(ours, theirs)| ours && theirs)
    }

    /// Whether this `sentence` of the chosen side comes back in the place of the rival's version, of which not all `stays`.
    fn replaces_a_version(&self, sentence: &Range<usize>, stays: &BTreeSet<usize>) -> bool {
        self.versions.get(&sentence.start).map(|it| &self.rival.words[it.clone()]).is_some_and(|version| {
            self.shares_a_letter(version) || version.iter().flat_map(Word::places).any(|at| !stays.contains(&at))
        })
    }

    /// Whether no word of the `result` has passed one that was there before.
    fn moves_nothing(&self, result: &[Word]) -> bool {
        let old = BTreeSet::from_iter(self.own.letters.iter().filter(|it| !self.is_added(it)).filter_map(Letter::at));
        let (mut last_old, mut farthest) = (None, None);
        result.iter().filter(|word| word.places().next().is_some()).all(|word| {
            let at = word.places().next();
            let is_old = word.letters.iter().all(|it| it.at().is_some_and(|at| old.contains(&at)));
            let is_in_order = last_old < at && (!is_old || farthest < at);
            (last_old, farthest) = (if is_old { at } else { last_old }, farthest.max(at));
            is_in_order
        })
    }

    /// Whether the two have each added a first text, or a section with some of the same sentences.
    fn have_added_twins(&self) -> bool {
        let is_a_twin = |it: &Sentence| {
            let theirs = &self.rival.words[it.words.clone()];
            it.ours.clone().is_some_and(|ours| texts(&self.own.words[ours]) == texts(theirs))
                && !self.shares_a_letter(theirs)
        };
        self.own.only_adds
            && self.rival.only_adds
            && (self.evidence.neighbours == [None; 2] && self.shared.is_empty() || self.theirs.iter().any(is_a_twin))
    }

    /// Whether each sentence of the rival's either `stays` or is in dispute.
    fn deletes_only_versions(&self, stays: &BTreeSet<usize>) -> bool {
        let words = |it: &Sentence| &self.rival.words[it.words.clone()];
        let (going, staying): (Vec<_>, Vec<_>) =
            self.theirs.iter().partition(|it| words(it).iter().flat_map(Word::places).any(|at| !stays.contains(&at)));
        let (mut alike, are_twins) = (Vec::new(), self.have_added_twins());
        let odd = sentences::odd_one(&self.own.words, &self.theirs, !self.evidence.is_open[0]);
        let mut may_go = |it: &Sentence| {
            let theirs = words(it);
            let Some(ours) = &it.ours.clone().or_else(|| odd.clone().filter(|it| self.differ_in_two_words(it, theirs)))
            else {
                return has_lost_a_letter(theirs) || self.is_a_rewording(theirs, odd.clone());
            };
            let own = &self.own.words[ours.clone()];
            if has_lost_a_letter(theirs) || is_all_gone(own) && self.is_retyped_in_place(ours) {
                return true;
            }
            let is_a_version = self.shares_a_letter(theirs)
                || self.go_on_alike(own, theirs) && !(self.rival.only_adds && self.has_its_own_end(theirs))
                || texts(own) == texts(theirs)
                || are_twins;
            if !is_a_version {
                alike.push([own, theirs]);
            }
            let is_only_added = self.rival.only_adds || self.own.only_adds && gone(own).next().is_none();
            self.has_changed(ours) && (is_a_version || !is_only_added && self.stand_in_one_place(ours, &it.words))
        };
        going.into_iter().all(&mut may_go) && (alike.is_empty() || self.are_the_likeliest(&alike, &staying))
    }

    /// Two corrections of one word each leave that much of a short sentence.
    fn differ_in_two_words(&self, ours: &Range<usize>, theirs: &[Word]) -> bool {
        let [ours, theirs] = [&self.own.words[ours.clone()], theirs].map(sentences::terms);
        let common = ours.intersection(&theirs).count();
        common > 0 && ours.len().max(theirs.len()) <= common + 2
    }

    /// The sentences that only one of the two has deleted, and that the other had left alone. Each says whether the deleter has a
    /// version of it.
    fn deleted_by_one(&self) -> Vec<(&'a [Word<'a>], bool)> {
        let ours = sentences::split(&self.own.words, !self.evidence.is_open[0]).into_iter();
        let ours = ours.filter(|it| is_all_gone(&self.own.words[it.clone()]) && !self.has_changed(it));
        let ours = ours.map(|it| (&self.own.words[it.clone()], self.versions.contains_key(&it.start)));
        let theirs = self.theirs.iter().map(|it| (&self.rival.words[it.words.clone()], it.ours.is_some()));
        ours.chain(theirs.filter(|(it, _)| is_all_gone(it) && has_lost_a_letter(it))).collect()
    }

    /// Whether the two sentences of each of these `pairs` are more like each other than like any that was deleted there, or any
    /// new one of the rival's that is `staying`.
    fn are_the_likeliest(&self, pairs: &[[&[Word]; 2]], staying: &[&Sentence]) -> bool {
        let deleted = self.deleted_by_one();
        let new = staying.iter().map(|it| &self.rival.words[it.words.clone()]);
        let new = new.filter(|it| !self.shares_a_letter(it) && gone(it).next().is_none());
        let others = Vec::from_iter(deleted.iter().map(|it| it.0).chain(new).map(sentences::terms));
        // Two lines that are added beside a deleted one may both be new.
        let may_be_new = |[ours, _]: &[&[Word]; 2]| gone(ours).next().is_none();
        let is_the_likeliest = |pair: &[&[Word]; 2]| {
            let terms = pair.map(sentences::terms);
            let least = sentences::likeness(&terms[0], &terms[1]);
            others.iter().all(|other| terms.iter().all(|it| sentences::likeness(it, other) < least))
        };
        (deleted.iter().all(|it| it.1) || !pairs.iter().any(may_be_new))
            && pairs.len() * others.len() <= MOST_COMPARED
            && pairs.iter().all(is_the_likeliest)
    }

    /// Whether a rival's `sentence`, which is like none of the chosen side's, has replaced words that both have deleted.
    /// The chosen side may have one `odd` sentence too.
    fn is_a_rewording(&self, sentence: &[Word], odd: Option<Range<usize>>) -> bool {
        let mut breaks = with_spaces(sentence).filter(|it| it.c == '\n');
        let spaces = [sentence[0].before, sentence[sentence.len() - 1].after];
        let mut outside = spaces.into_iter().zip(self.evidence.neighbours).filter(|it| it.0.is_empty());
        let is_in_an_old_line = breaks.all(|it| it.at().is_none_or(|at| self.shared.contains(&at)))
            && (odd.is_some() || outside.all(|(_, id)| id.is_none_or(|id| self.own.named.contains(id))));
        let has_changed_any = !self.own.only_adds || odd.is_some_and(|it| gone(&self.own.words[it]).next().is_some());
        has_changed_any
            && !self.rival.only_adds
            && (is_in_an_old_line || self.goes_on(sentence).contains(&true))
            && self.deleted_by_one().is_empty()
    }
}
