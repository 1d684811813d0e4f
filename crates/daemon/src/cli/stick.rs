//! `stick`: runs the member that lives on a USB stick beside this laptop's peer, until each has what the other had.
//!
//! The stick only ever holds copies, and to pull it is to cut a peer's power. See journal/sticks.md.

use super::say;
use super::words::{span, while_busy};
use crate::http::holdings::Holdings;
use crate::http::operate::{Invite, Invited};
use crate::http::status::Status;
use crate::{Client, platform};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use driftline_node::engine::{Engine, Handle, NodeView};
use driftline_node::folder::Contact;
use driftline_node::{Folder, Settings, Ticket};
use driftline_protocol::api::State;
use driftline_protocol::change::Index;
use driftline_protocol::identity::{Key, Profile};
use driftline_text::Version;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long an exchange may go without getting any further.
const PATIENCE: Duration = Duration::from_secs(120);
const AGAIN: &str = "the exchange is not complete, and nothing is lost; plug the stick in, and run this again";

#[derive(Args)]
pub struct Stick {
    /// Where the stick is mounted. Driftline keeps to a folder `driftline` there
    path: PathBuf,
    /// Make it a member of this name first. That takes an operator who can reach the council
    #[arg(long, value_name = "NAME")]
    new: Option<String>,
}

/// How far one end has got.
#[derive(Clone, PartialEq)]
struct End {
    state: State,
    have: Version,
    ledger: u64,
    held: u64,
    /// Documents that are on their way, and edits that are yet to be issued again.
    owed: usize,
}

/// What the stick's peer knows.
struct Sight {
    end: End,
    /// It is in contact with the laptop, and has its word on what it holds. That word keeps a camp in the fleet.
    has_word: bool,
    disk_has_failed: bool,
    remove_after: Option<Duration>,
}

impl Stick {
    pub async fn run(self, own: &Folder, laptop: &Client) -> Result<()> {
        ensure!(self.path.is_dir(), "there is no folder {}; is the stick plugged in?", self.path.display());
        let stick = Folder::new(&self.path.join("driftline"));
        if let Some(name) = self.new {
            prepare(&stick, name, laptop).await?;
        }
        let shown = self.path.display();
        ensure!(stick.holds_a_peer(), "{shown} has no member on it; plug the stick in, or make one with --new NAME");
        let _lock = stick.prepare_to_run()?;
        let key = own.secret()?.key();
        let (engine, handle) = Engine::open(&stick, &plug(&stick, own, key)?, 1.0, None)?;
        let ((stop, stopped), interrupted) = (tokio::sync::oneshot::channel::<()>(), platform::stop_signal()?);
        let running = tokio::spawn(engine.run(async { _ = stopped.await }));
        let exchanged = tokio::select! {
            exchanged = while_busy("Exchanging edits", exchange(&stick, &handle, laptop, key)) => exchanged,
            () = interrupted => Err(anyhow!(AGAIN)),
        };
        drop(stop);
        running.await?.context(AGAIN)?;
        let limit = exchanged?.map(|limit| {
            format!("\nThe fleet removes a member, or a stick, that it has not heard of for {}.", span(limit.as_secs()))
        });
        ensure!(stick.holds_a_peer(), AGAIN);
        say(format!("This laptop and the stick have each other's edits. Eject it now.{}", limit.unwrap_or_default()))
    }
}

/// It only reads, so whoever finds it can change nothing. One that was never admitted gets a new ticket.
async fn prepare(stick: &Folder, name: String, laptop: &Client) -> Result<()> {
    let is_begun = stick.holds_a_peer();
    ensure!(
        !is_begun || stick.settings()?.is_on_a_stick() && stick.contacts()?.invitation.is_some(),
        "{} already holds a member; leave out --new",
        stick.path().display()
    );
    let (none, usual) = (Some(Settings::NONE.to_owned()), Settings::new(name, Profile::ON_A_STICK));
    let settings = Settings { advertise: none.clone(), proxy: none, mdns: false, history_mib: 1, ..usual };
    settings.check()?;
    let members = laptop.get::<Status>("/v1/status").await?.members;
    ensure!(members.iter().all(|it| it.name != settings.name), "the fleet has a member called {}", settings.name);
    let invite = Invite { read_only: true, expires_seconds: 86_400, ..Invite::default() };
    let invited: Invited = laptop.post("/v1/fleet/invite", &invite).await?;
    let ticket: Ticket = invited.ticket.parse().map_err(|why: &str| anyhow!(why))?;
    ensure!(ticket.inviter.is_none(), "the council is out of reach; make the stick where there is a link");
    if !is_begun {
        return stick.join(ticket, &settings);
    }
    let _lock = stick.lock()?;
    stick.save_settings(&settings)?;
    stick.save_contacts(&ticket.into())
}

/// The stick's settings for this one run.
fn plug(stick: &Folder, own: &Folder, key: Key) -> Result<Settings> {
    let settings = stick.settings()?;
    ensure!(settings.is_on_a_stick(), "{} holds a laptop's peer, and not a stick's", stick.path().display());
    let fleets = stick.contacts_or_none()?.fleet.zip(own.contacts()?.fleet);
    ensure!(fleets.is_none_or(|(its, ours)| its == ours), "this stick belongs to another fleet");
    let mut address = own.running().map_or_else(|| own.settings().map(|it| it.listen), |it| Ok(it.listen))?;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let laptop = Contact { key, name: own.settings()?.name, address: Some(address.to_string()), local_address: None };
    Ok(Settings { listen: SocketAddr::new(address.ip(), Settings::STICK_PORT), plugged_into: Some(laptop), ..settings })
}

/// Returns how long the fleet's policy lets a member be silent.
async fn exchange(folder: &Folder, stick: &Handle, laptop: &Client, key: Key) -> Result<Option<Duration>> {
    let (mut first, mut last, mut moved_at) = (None, None, Instant::now());
    loop {
        let Holdings { ids, ledger } = laptop.get("/v1/holdings").await?;
        let status: Status = laptop.get("/v1/status?members=false").await?;
        let owed = status.catch_up.as_ref().map_or(0, |it| it.left) + usize::from(status.folders_arriving);
        let have = ids.iter().map(|ids| ids.0).collect();
        let ours = End { state: status.state, have, ledger, held: status.held, owed: owed + status.stranded };
        // People may go on typing, so only what there was at the start is waited for.
        let held = first.as_ref().map_or(u64::MAX, |[ours, its]: &[End; 2]| ours.held.max(its.held));
        let sight = stick.inspect(move |node| Ok(Sight::of(node, key, Index(held)))).await.context(AGAIN)?;
        ensure!(!sight.disk_has_failed && folder.holds_a_peer(), "the stick is full, failing or gone; {AGAIN}");
        let now = [ours, sight.end];
        let ([ours, its], [ours_at_first, its_at_first]) = (&now, &*first.get_or_insert_with(|| now.clone()));
        for (who, end) in [("this laptop", ours), ("the stick", its)] {
            ensure!(!matches!(end.state, State::Retired | State::Revoked), "{who} has left the fleet for good");
        }
        if sight.has_word && its.has(ours_at_first, ours) && ours.has(its_at_first, its) {
            return Ok(sight.remove_after);
        }
        let progress = [ours.lack(its_at_first), its.lack(ours_at_first)];
        if last.replace(progress) != last {
            moved_at = Instant::now();
        } else if moved_at.elapsed() > PATIENCE {
            bail!("the exchange is not complete, and nothing is lost: {}", obstacle(&status, its));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn obstacle<'a>(laptop: &'a Status, stick: &End) -> &'a str {
    match (laptop.state, stick.state) {
        (State::Removed | State::Rejoining | State::Joining, _) => {
            "this laptop needs a link to the council to be a member; until then, `driftline export` takes its text out"
        }
        (_, State::Removed | State::Rejoining | State::Joining) => {
            "the stick is no member yet, or was removed; plug it into a laptop that holds every folder and has a link"
        }
        _ if laptop.folders.is_some() => "this laptop holds only some folders; try one here that holds more",
        _ => laptop.problem.as_deref().unwrap_or("it has stalled; see `driftline status`, and run this again"),
    }
}

impl End {
    /// Whether it has all that the other had at first, but for what that has since dropped.
    fn has(&self, at_first: &End, now: &End) -> bool {
        let lacking = Version::from_iter(at_first.have.spans_not_in(&self.have));
        let has_read = self.ledger >= at_first.ledger && self.held >= at_first.held;
        self.state == State::Member && self.owed == 0 && has_read && !lacking.overlaps(&now.have)
    }

    /// Numbers that change as it gets nearer to that.
    fn lack(&self, other: &End) -> (State, usize, u64, u64) {
        let ids = other.have.spans_not_in(&self.have).map(|ids| ids.len).sum();
        (self.state, self.owed, ids, other.ledger.saturating_sub(self.ledger))
    }
}

impl Sight {
    fn of(node: &NodeView, laptop: Key, checkpoint: Index) -> Sight {
        let (peer, health) = (&node.peer, node.peer.health());
        let laptop = peer.ledger().and_then(|ledger| ledger.roster().by_key(&laptop)).map(|member| member.id);
        // With a council in reach, the laptop speaks for itself.
        let checkpoint = if peer.network().has_quorum() { Index(0) } else { checkpoint };
        Sight {
            end: End {
                state: health.state,
                have: peer.have().clone(),
                ledger: peer.ledger().map_or(0, |ledger| ledger.index().0),
                held: health.held.0,
                owed: health.behind + health.stranded,
            },
            has_word: laptop
                .is_some_and(|id| peer.network().contact().contains(id) && peer.council().carries_row(id, checkpoint)),
            disk_has_failed: node.disk_failures > 0,
            remove_after: peer.ledger().and_then(|ledger| ledger.policy().remove_after),
        }
    }
}
