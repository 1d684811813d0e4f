//! From changes by line to an edit by character.

use super::regions::Region;
use super::{Change, Finding, Merged, Seal, Texts};
use crate::files::lines::Lines;
use crate::files::origins::{Origin, Origins};
use crate::files::versions::Offer;
use driftline_node::ids::{Ids, Patch};
use driftline_node::passage::Passage;
use std::ops::Range;

/// Some of the document, and what takes its place.
struct Splice {
    bytes: Range<usize>,
    characters: Range<usize>,
    inserted: String,
    /// The lines of the file that it inserts.
    typed: Range<usize>,
    /// How many characters it inserts before those, to end an open line.
    lead: usize,
    /// The last of those lines takes over the document's last line end.
    keeps_the_end: bool,
}

/// Each region has its change. `origins` are those of the base, and of the document.
pub(super) fn of(
    texts: &Texts,
    origins: (&Origins, &Origins),
    regions: &[Region],
    changes: &[Change],
    offers: &[Offer],
) -> Merged {
    let splices = splices(texts, regions, changes);
    let (document, file) = (texts.document.text.len(), texts.file.count());
    Merged {
        is_at_the_end: splices.last().is_some_and(|it| {
            !it.typed.is_empty() && it.typed.end == file && (it.keeps_the_end || it.bytes.end == document)
        }),
        patches: patches(&splices),
        passages: passages(texts, origins.1, changes, &splices, offers),
        origins: next_origins(texts, origins, regions, changes, &splices),
        findings: findings(regions, changes),
    }
}

fn splices(Texts { base, document, file }: &Texts, regions: &[Region], changes: &[Change]) -> Vec<Splice> {
    let splice = |deleted: &Range<usize>, typed: &Range<usize>| Splice {
        bytes: document.byte(deleted.start)..document.byte(deleted.end),
        characters: document.position(deleted.start)..document.position(deleted.end),
        inserted: file.all[typed.clone()].iter().flat_map(|line| [line.words, line.end]).collect(),
        typed: typed.clone(),
        lead: 0,
        keeps_the_end: false,
    };
    let changes = changes.iter().filter(|change| !change.deleted.is_empty() || !change.typed.is_empty());
    let mut splices = Vec::from_iter(changes.clone().map(|change| splice(&change.deleted, &change.typed)));

    // So far every line has had an end. Whoever has changed the last line decides whether it keeps that.
    let end = document.count()..document.count();
    let mut last = changes.clone().next_back().filter(|it| it.deleted.end == end.end).map(|it| it.deleted.clone());
    let is_end_theirs = regions.last().is_some_and(|it| it.is_theirs && it.base.end == base.count());
    if last.is_none() && !is_end_theirs && file.is_open() != base.is_open() && file.is_open() != document.is_open() {
        splices.push(splice(&end, &(file.count()..file.count())));
        last = Some(end);
    }
    if let Some(first) = splices.iter_mut().find(|it| document.is_open() && it.bytes.end == document.text.len())
        && first.bytes.is_empty()
    {
        let end = document.all[document.count() - 1].end;
        first.inserted.insert_str(0, end);
        first.lead = end.len();
    }
    if let Some((deleted, splice)) = last.filter(|_| file.is_open()).zip(splices.last_mut()) {
        if !splice.typed.is_empty() && splice.typed.end == file.count() {
            splice.inserted.truncate(splice.inserted.len() - file.all[file.count() - 1].end.len());
        } else if splice.typed.is_empty() && regions.iter().rev().take(2).all(|it| !it.is_theirs) {
            let end = document.all[deleted.start - 1].end;
            (splice.bytes.start, splice.characters.start) =
                (splice.bytes.start - end.len(), splice.characters.start - end.len());
        }
    }
    // A late word in the old lines lands behind the new ones. At the very end, only an old line end behind it tells it
    // from an entry that was appended.
    if let Some((splice, last)) = splices.last_mut().zip(document.closed().last())
        && splice.bytes.end == document.text.len()
        && !document.is_open()
        && splice.bytes.len().min(splice.inserted.len()) > last.end.len()
        && file.closed().get(splice.typed.end - 1).is_some_and(|line| line.end == last.end)
    {
        splice.inserted.truncate(splice.inserted.len() - last.end.len());
        [&mut splice.bytes, &mut splice.characters].into_iter().for_each(|range| range.end -= last.end.len());
        splice.keeps_the_end = true;
    }
    splices
}

fn patches(splices: &[Splice]) -> Vec<Patch> {
    let (mut deletes, mut inserts, mut deleted, mut inserted) = (Vec::new(), Vec::new(), 0, 0);
    for splice in splices {
        let position = splice.characters.start - deleted;
        deletes.push(Patch(position, splice.characters.len(), String::new()));
        inserts.push(Patch(position + inserted, 0, splice.inserted.clone()));
        (deleted, inserted) = (deleted + splice.characters.len(), inserted + splice.inserted.chars().count());
    }
    deletes
        .into_iter()
        .chain(inserts)
        .filter(|Patch(_, deleted, inserted)| *deleted > 0 || !inserted.is_empty())
        .collect()
}

/// Seals that touch become one passage, with any change that touches them. So no passage's neighbour is deleted or
/// parted from it by the edit itself.
fn passages(
    texts: &Texts,
    origins: &Origins,
    changes: &[Change],
    splices: &[Splice],
    offers: &[Offer],
) -> Vec<Passage> {
    struct Group {
        lines: Range<usize>,
        is_sealed: bool,
        broken: Option<Region>,
        /// The lines of the conflicts that it may end, which its user has not been shown.
        offered: String,
    }
    let Texts { base, document, file } = texts;
    let mut groups = Vec::<Group>::new();
    for change @ Change { deleted, typed, seal, .. } in changes {
        let (lines, broken) = match seal {
            Seal::None if typed.is_empty() => continue,
            Seal::None => (deleted, None),
            Seal::Intact(lines) => (lines, None),
            Seal::Broken(region) => (&region.document, Some(region)),
        };
        let mut group = groups.pop_if(|last| lines.start <= last.lines.end).unwrap_or(Group {
            lines: lines.clone(),
            is_sealed: false,
            broken: None,
            offered: String::new(),
        });
        let offered = offers.iter().filter(|it| texts.may_end(change, it)).flat_map(|it| &it.lines);
        group.offered.extend(offered.flat_map(|line| [line, document.usual_end().unwrap_or("\n")]));
        (group.lines.end, group.is_sealed) = (lines.end, group.is_sealed || !matches!(seal, Seal::None));
        if let Some(region) = broken {
            let all = group.broken.get_or_insert_with(|| region.clone());
            (all.base.end, all.document.end, all.file.end) = (region.base.end, region.document.end, region.file.end);
        }
        groups.push(group);
    }
    let passage = |Group { lines, broken, .. }: Group| {
        let neighbour = |position: usize| origins.id_at(position).map(|id| Ids(id.into()));
        let after = document.position(lines.start).checked_sub(1).and_then(neighbour);
        let before = neighbour(document.position(lines.end)).filter(|_| lines.end < document.count());
        let found = document.slice(lines.clone()).to_owned();
        let Some(broken) = broken else {
            return Passage {
                after,
                before,
                was: found,
                text: spliced(document, lines, splices, 0..file.count()),
                rival: None,
            };
        };
        let (head, tail) = (lines.start..broken.document.start.max(lines.start), broken.document.end..lines.end);
        let was = [document.slice(head.clone()), base.slice(broken.base), document.slice(tail.clone())].concat();
        let text = spliced(document, head, splices, 0..broken.file.start)
            + file.slice(broken.file.clone())
            + &spliced(document, tail, splices, broken.file.end..file.count());
        Passage { after, before, was, text, rival: Some(found) }
    };
    let with_offers = |mut group: Group| {
        let (offered, passage) = (std::mem::take(&mut group.offered), passage(group));
        let again = (!offered.is_empty()).then(|| Passage { rival: Some(offered), ..passage.clone() });
        [passage].into_iter().chain(again)
    };
    groups.into_iter().filter(|group| group.is_sealed).flat_map(with_offers).collect()
}

/// How these lines read after the splices that lie within them, or at their ends, and type only lines `of_the_file`.
fn spliced(document: &Lines, lines: Range<usize>, splices: &[Splice], of_the_file: Range<usize>) -> String {
    let (mut text, mut at, end) = (String::new(), document.byte(lines.start), document.byte(lines.end));
    let later = &splices[splices.partition_point(|splice| splice.bytes.end < at)..];
    let within = later.iter().take_while(|splice| splice.bytes.end <= end);
    for splice in within.filter(|it| it.typed.is_empty() || of_the_file.contains(&it.typed.start)) {
        text.extend([&document.text[at..splice.bytes.start.max(at)], &splice.inserted]);
        at = splice.bytes.end;
    }
    text + &document.text[at..end]
}

fn next_origins(
    Texts { base, document, file }: &Texts,
    (of_base, of_document): (&Origins, &Origins),
    regions: &[Region],
    changes: &[Change],
    splices: &[Splice],
) -> Origins {
    let copy = |next: &mut Origins, lines: Range<usize>, (source, origins): (&Lines, &Origins), from: usize| {
        for (line, twin) in lines.zip(from..) {
            next.push(file.position(line), origins.at(source.position(twin)));
            if line < file.closed().len() && file.position(line) + 1 < file.position(line + 1) {
                next.push(file.position(line + 1) - 1, origins.at(source.position(twin + 1) - 1));
            }
        }
    };
    let (mut next, mut done, mut inserted) = (Origins::default(), (0, 0), 0);
    let (mut splices, kept) = (splices.iter().filter(|splice| !splice.typed.is_empty()), (document, of_document));
    for (region, Change { deleted, typed, .. }) in regions.iter().zip(changes) {
        if !region.is_ours {
            copy(&mut next, done.0..region.file.start, kept, done.1);
            copy(&mut next, region.file.clone(), (base, of_base), region.base.start);
            done = (region.file.end, region.document.end);
            continue;
        }
        copy(&mut next, done.0..typed.start, kept, done.1);
        if !typed.is_empty()
            && let Some(splice) = splices.next()
        {
            next.push(file.position(typed.start), Origin::Typed((inserted + splice.lead) as u64));
            inserted += splice.inserted.chars().count();
            if splice.keeps_the_end {
                let end = file.all[typed.end - 1].end.len();
                next.push(file.position(typed.end) - end, of_document.at(document.position(document.count()) - end));
            }
        }
        done = (typed.end, deleted.end);
    }
    copy(&mut next, done.0..file.count(), kept, done.1);
    next
}

fn findings(regions: &[Region], changes: &[Change]) -> Vec<(Finding, usize)> {
    let (mut findings, mut typed, mut deleted) = (Vec::new(), 0, 0);
    for (region, change) in regions.iter().zip(changes) {
        findings.extend(change.finding.map(|finding| (finding, 1 + region.document.start + typed - deleted)));
        (typed, deleted) = (typed + change.typed.len(), deleted + change.deleted.len());
    }
    findings
}
