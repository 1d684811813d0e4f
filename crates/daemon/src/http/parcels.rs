//! Parcels: the files by which a site with no link stays in step.

use super::{Answer, App, Body, read_whole};
use crate::cli::words::{bytes, count, list};
use crate::mail::{self, parcel_text};
use axum::Json;
use axum::extract::State;
use data_encoding::BASE64;
use driftline_attachments::driver::LeftBehind;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{self, BadParcel, MAX_PARCEL_BYTES, Reply, Request};
use driftline_protocol::{are_seals_due, correspondence, is_gathering_for_the_post};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use utoipa::ToSchema;

/// Somebody may go on typing.
const LONGEST_WAIT_FOR_SEALS: Duration = Duration::from_secs(5);
/// For shipmates' folders, on a laptop that does the post and has chosen fewer.
const LONGEST_WAIT_FOR_FOLDERS: Duration = Duration::from_secs(60);

/// The ends of a parcel's name: as it is, and as text.
pub const SUFFIXES: [&str; 2] = [".parcel", ".parcel.txt"];

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PackOrder {
    pub site: String,
    /// For each file. No parcel has over 8 MiB in any case.
    #[serde(default)]
    pub max_bytes: Option<u64>,
    /// For the body of a mail.
    #[serde(default)]
    pub text: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Pack {
    /// In the best order to unpack them.
    pub files: Vec<ParcelFile>,
    /// How many documents they bring something of.
    pub documents: usize,
    /// How many more wait until the site has answered.
    pub left_out: usize,
    pub summary: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ParcelFile {
    pub name: String,
    pub base64: String,
}

/// What one parcel has brought.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Unpacked {
    /// The laptop that wrote it.
    pub from: String,
    pub site: String,
    pub part: u32,
    pub parts: u32,
    /// Those that have gained something.
    pub documents: Vec<String>,
    /// Some of it is kept until another parcel has come.
    pub waits: bool,
    pub summary: String,
}

/// Another site, and this laptop's exchange of parcels with it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ParcelSite {
    pub site: String,
    /// When this laptop last packed for it, in Unix seconds.
    #[schema(required)]
    pub packed: Option<u64>,
    /// When it last read a new parcel from there.
    #[schema(required)]
    pub heard: Option<u64>,
    /// A member there has acknowledged all that the fleet has confirmed, as far as this laptop knows.
    pub acknowledged: bool,
    /// How many of its parcels wait here for another.
    pub waiting: usize,
    pub arriving: PieceProgress,
    /// As far as the site has acknowledged.
    pub leaving: PieceProgress,
}

/// Of the documents that cross in several parcels.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PieceProgress {
    pub bytes: u64,
    pub of: u64,
}

fn problem(why: BadParcel) -> Problem {
    let code = match why {
        BadParcel::NotAParcel | BadParcel::OwnSite(_) | BadParcel::TooSmall(_) => Code::Malformed,
        BadParcel::NoSuchSite(_) => Code::NoSuchMember,
        BadParcel::NotJoined => Code::Denied,
        _ => Code::BadParcel,
    };
    code.because(why)
}

/// The other sites, and how the exchange of parcels with each stands
#[utoipa::path(get, path = "/v1/parcels", responses((status = OK, body = [ParcelSite])))]
pub(super) async fn parcel_sites(State(app): State<App>) -> Answer<Vec<ParcelSite>> {
    let sites = app.engine.glance(|node| {
        let exchanges = correspondence(&mut node.peer);
        let Some(ledger) = node.peer.ledger() else { return Ok(Vec::new()) };
        let peers = ledger.roster().iter().filter(|it| !it.standing.is_final() && it.profile.site != node.profile.site);
        let current = peers.clone().filter(|it| ledger.silence().has_acknowledged_all(it.id));
        let current = BTreeSet::from_iter(current.map(|it| &it.profile.site));
        let describe = |site: &String| {
            let it = exchanges.iter().find(|it| it.site == *site).cloned().unwrap_or_default();
            let [arriving, leaving] = [it.arriving, it.leaving].map(|[bytes, of]| PieceProgress { bytes, of });
            let [packed, heard] = [it.packed, it.heard].map(|wall| wall.map(|it| it.unix_seconds));
            let (acknowledged, waiting) = (current.contains(site), it.waiting);
            ParcelSite { site: site.clone(), packed, heard, acknowledged, waiting, arriving, leaving }
        };
        Ok(BTreeSet::from_iter(peers.map(|it| &it.profile.site)).into_iter().map(describe).collect())
    });
    sites.await.map(Json)
}

/// Write parcels with all that a site has not acknowledged
#[utoipa::path(post, path = "/v1/parcels/pack", request_body = PackOrder, responses((status = OK, body = Pack)))]
pub(super) async fn pack(State(app): State<App>, Body(order): Body<PackOrder>) -> Answer<Pack> {
    let PackOrder { site, max_bytes, text } = order;
    let most = max_bytes.and_then(|it| usize::try_from(it).ok()).unwrap_or(usize::MAX).min(MAX_PARCEL_BYTES);
    let max_bytes = if text { parcel_text::parcel_bytes(most) } else { most };
    let began = Instant::now();
    while began.elapsed() < LONGEST_WAIT_FOR_SEALS && app.engine.glance(|node| Ok(are_seals_due(&node.peer))).await? {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let sender = app.engine.glance(|node| Ok(node.profile.name.clone())).await?;
    let (mut packed, mut left) = pack_once(&app, &site, max_bytes, text).await?;
    if has_waited_for_folders(&app).await? {
        (packed, left) = pack_once(&app, &site, max_bytes, text).await?;
    }
    let api::Packed { number, parcels, documents, enclosed, left_out, awaits_return, .. } = packed;
    left.for_later += packed.enclosures_left_out;
    // A stick's file system and a mail's gateway both take these.
    let (parts, mut total) = (parcels.len(), 0);
    let (from, to, width, suffix) =
        (for_a_file_name(&sender), for_a_file_name(&site), parts.to_string().len(), SUFFIXES[usize::from(text)]);
    let files = Vec::from_iter(parcels.into_iter().zip(1..).map(|(parcel, part): (_, usize)| {
        let contents = if text { parcel_text::encode(&parcel) } else { parcel };
        total += contents.len() as u64;
        let name = format!("{from}-to-{to}-{number:05}-{part:0width$}of{parts}{suffix}");
        ParcelFile { name, base64: BASE64.encode(&contents) }
    }));
    let exchanges = app.engine.glance(|node| Ok(correspondence(&mut node.peer))).await?;
    let has_pieces = exchanges.iter().any(|it| it.site == site && it.leaving[1] > 0);
    let news = match documents {
        _ if awaits_return => "One of the two sites is removed, so text goes only once this has been answered.".into(),
        0 if has_pieces => "It has what that site still lacks of the things that go in several parcels.".into(),
        0 if !packed.unasked_folders.is_empty() => {
            "There is no new text in that site's folders, but send it all the same: it acknowledges what has come."
                .into()
        }
        0 if enclosed > 0 => "There is no new text.".into(),
        0 => "There is no new text, but send it all the same: it acknowledges what has come.".into(),
        _ => format!(
            "It has news of {}, which counts as delivered once an answer is unpacked here.",
            count(documents, "document")
        ),
    };
    let mut summary = format!("Packed {} for {site}, {} in all. {news}", count(parts, "parcel"), bytes(total));
    if enclosed > 0 {
        summary += &format!(" It encloses {}.", count(enclosed, "attachment"));
    }
    summary.extend(left_behind(left));
    if left_out > 0 {
        summary += &format!(" {} must wait for an answer.", count(left_out, "more document"));
    }
    if let Some(folders) = packed.only_folders.as_ref().and_then(|it| it.folders()) {
        let held = if folders.is_empty() { "no folder".into() } else { list(&Vec::from_iter(folders.iter().cloned())) };
        summary += &format!(" This laptop holds only {held}, so the pack leaves out every other folder.");
    }
    if !packed.unasked_folders.is_empty() {
        let folders = list(&packed.unasked_folders);
        summary += &format!(" It leaves out the news of {folders}, which that site's last parcel did not ask for.");
    }
    Ok(Json(Pack { files, documents, left_out, summary }))
}

async fn pack_once(app: &App, site: &str, max_bytes: usize, text: bool) -> Result<(api::Packed, LeftBehind), Problem> {
    let (enclosures, left) = app.attachments.enclosures_for(site).await?;
    let packed = match app.engine.request(Request::Pack { site: site.into(), max_bytes, enclosures }).await? {
        Reply::Packed(Err(BadParcel::TooSmall(least))) if text => {
            Err(BadParcel::TooSmall(parcel_text::text_bytes(least)))
        }
        Reply::Packed(packed) => packed,
        other => unreachable!("a pack was answered with {other:?}"),
    };
    Ok((packed.map_err(problem)?, left))
}

/// A laptop learns that it does the post from its first pack or unpack. That is done again once its shipmates' folders have come.
async fn has_waited_for_folders(app: &App) -> Result<bool, Problem> {
    let (began, is_gathering) =
        (Instant::now(), || app.engine.glance(|node| Ok(is_gathering_for_the_post(&node.peer))));
    let waits = is_gathering().await?;
    while waits && began.elapsed() < LONGEST_WAIT_FOR_FOLDERS && is_gathering().await? {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(waits)
}

fn left_behind(LeftBehind { unasked, for_later, too_large, lacking }: LeftBehind) -> impl Iterator<Item = String> {
    let all = [
        (unasked, "A file crosses only when that site asks for it, with `driftline files fetch`."),
        (for_later, "That site has asked for more than one pack holds, so pack again after its answer."),
        (too_large, "That site has asked, but a file of over 64 MiB needs a link."),
        (lacking, "That site has asked, and this laptop does not have them yet. It asks other sites, also by parcel."),
    ];
    let sentences = |(files, why)| format!(" It leaves out the bytes of {}. {why}", count(files, "attachment"));
    all.into_iter().filter(|&(files, _)| files > 0).map(sentences)
}

/// Read a parcel, or those in a mail. One that is refused changes nothing, and the others of its mail are still read
#[utoipa::path(
    post, path = "/v1/parcels/unpack", request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = [Unpacked]))
)]
pub(super) async fn unpack(State(app): State<App>, body: axum::body::Body) -> Answer<Vec<Unpacked>> {
    let file = read_whole(body).await?;
    let found = tokio::task::spawn_blocking(move || mail::parcels_in(&file[..]).collect::<Result<Vec<_>, _>>()).await;
    let found = found.expect("it does not panic").map_err(|why| Code::Malformed.because(why))?;
    let (mut read, mut refusal) = (Vec::new(), found.is_empty().then_some(BadParcel::NotAParcel));
    for parcel in found {
        let outcome = match parcel {
            Ok(parcel) => unpack_one(&app, parcel).await?,
            Err(why) => Err(why),
        };
        match outcome {
            Ok(unpacked) => read.push(unpacked),
            Err(why) => _ = refusal.get_or_insert(why),
        }
    }
    match refusal {
        None => Ok(Json(read)),
        Some(why) if read.is_empty() => Err(problem(why)),
        Some(why) => {
            let others = Vec::from_iter(read.into_iter().map(|it| it.summary)).join(" ");
            Err(Code::BadParcel.because(format!("{why}. The others were read: {others}")))
        }
    }
}

async fn unpack_one(app: &App, parcel: Vec<u8>) -> Result<Result<Unpacked, BadParcel>, Problem> {
    let request = Request::Unpack(parcel.into());
    let once = async || match app.engine.request(request.clone()).await? {
        Reply::Unpacked(unpacked) => Ok::<_, Problem>(unpacked),
        other => unreachable!("a parcel was answered with {other:?}"),
    };
    let mut unpacked = match once().await? {
        Ok(unpacked) => *unpacked,
        Err(why) => return Ok(Err(why)),
    };
    let stored = app.attachments.take_enclosures(&unpacked.enclosed).await;
    if has_waited_for_folders(app).await?
        && let Ok(again) = once().await?
    {
        unpacked.documents.extend(again.documents);
        (unpacked.waits, unpacked.not_held) = (again.waits, again.not_held);
    }
    Ok(Ok(describe(unpacked, stored)))
}

/// `stored` says how many of its attachments were new.
fn describe(it: api::Unpacked, stored: Result<usize, Problem>) -> Unpacked {
    let ([part, parts], [come, all]) = (it.part, it.pieces);
    let documents = Vec::from_iter(it.documents.iter().map(|name| name.to_string()));
    let brought = [
        (!documents.is_empty()).then(|| format!("edits to {}", list(&documents))),
        stored.as_ref().ok().filter(|&&new| new > 0).map(|&new| count(new, "attachment")),
        (it.acknowledgements > 0).then(|| count(it.acknowledgements, "acknowledgement")),
        it.has_ledger.then(|| "the fleet's latest decisions".into()),
        (all > 0).then(|| format!("{} of {} that cross in several parcels", bytes(come), bytes(all))),
    ];
    let brought = Vec::from_iter(brought.into_iter().flatten());
    let brought = if brought.is_empty() { "no new text".into() } else { brought.join("; ") };
    let notes = [
        (it.not_held > 0).then(|| {
            let count = count(it.not_held, "document");
            format!("It has news of {count} in folders that this laptop does not hold. Unpack it on one that does.")
        }),
        (it.waits && it.not_held == 0).then(|| {
            format!("Some of it is kept until the rest of this pack, or a newer one from {}, is unpacked.", it.site)
        }),
        it.is_outdated
            .then(|| format!("Some of it cannot be taken until {} has had an answer, and sends it again.", it.site)),
        stored.err().map(|why| format!("Its attachments were not kept, and will be asked for again: {why}.")),
        it.is_removed.then(|| "This laptop has been removed. Its next parcel asks to return.".into()),
        (!it.returning.is_empty()).then(|| format!("The council is asked to admit {} again.", list(&it.returning))),
        it.carries.then(|| "This laptop brings the edits home that were made during a removal.".into()),
        (it.carries || !it.returning.is_empty()).then(|| "Wait a minute before you pack the answer.".into()),
    ];
    let start = format!("Parcel {part} of {parts} from {} at {}: {brought}.", it.from, it.site);
    let summary = Vec::from_iter([start].into_iter().chain(notes.into_iter().flatten())).join(" ");
    Unpacked { from: it.from, site: it.site, part, parts, documents, waits: it.waits, summary }
}

/// What any stick can hold. Names that lose letters on the way still differ, or one site's pack would replace another's.
fn for_a_file_name(name: &str) -> String {
    let plain =
        String::from_iter(name.chars().take(40).map(|c| if c.is_ascii_alphanumeric() || c == '-' { c } else { '_' }));
    if plain == name { plain } else { format!("{plain}_{}", &blake3::hash(name.as_bytes()).to_hex()[..6]) }
}

#[test]
fn two_sites_never_share_a_file_name() {
    assert_eq!(for_a_file_name("camp-2"), "camp-2");
    assert_ne!(for_a_file_name("Восток"), for_a_file_name("Мирный"));
}
