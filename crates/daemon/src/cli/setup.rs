//! `init` and `join`, which make a peer's folder. Neither needs a network.

use super::say;
use anyhow::{Result, anyhow, ensure};
use clap::Args;
use driftline_node::disk::{self, BadPages};
use driftline_node::folder::Contacts;
use driftline_node::platform::machine_name;
use driftline_node::ticket::Ticket;
use driftline_node::{Folder, Settings, found_fleet};
use driftline_protocol::ledger::Policy;
use std::net::SocketAddr;

#[derive(Args)]
pub struct Place {
    /// This peer's name in the fleet [default: the machine's]
    #[arg(long)]
    name: Option<String>,
    /// Peers at one site share its link, and reach each other without it [default: the name]
    #[arg(long)]
    site: Option<String>,
    /// Where to talk to other peers, by UDP and TCP [default: [::]:7701, for IPv4 and IPv6]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// Where other sites can dial it, if that differs; "none" tells the fleet no address
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// Listen on TCP port 443 too, for peers whose firewall passes nothing else
    #[arg(long)]
    // Why it is off, and when to turn it on: see `Settings::listen_on_443` and journal/finding-a-path.md.
    listen_on_443: bool,
    /// The HTTP proxy for when UDP is blocked, or "none" [default: from HTTPS_PROXY]
    #[arg(long, value_name = "URL")]
    proxy: Option<String>,
    /// The address of the API and the page [default: 127.0.0.1:7700]
    #[arg(long, value_name = "ADDR")]
    http: Option<SocketAddr>,
    /// The most that may be sent on the site's link [default: whatever it carries]
    #[arg(long, value_name = "KBIT")]
    up_kbit: Option<u32>,
    /// The most that may be received [default: whatever it carries]
    #[arg(long, value_name = "KBIT")]
    down_kbit: Option<u32>,
    /// The site's link is paid for by the byte: use far fewer, and let edits take up to ten seconds
    #[arg(long)]
    // Why it is off, and when to turn it on: see `Settings::metered` and journal/metered-links.md.
    metered: bool,
}

#[derive(Args)]
pub struct Join {
    /// From `driftline invite`
    ticket: String,
    /// For a member that knows none of the present ones, as after restoring an early backup: trust those in the ticket
    #[arg(long)]
    // Brings such a member home without a new key or a fork. Off, since it changes whom the peer believes. Use it when
    // status says so. There is no gain to measure. See journal/audits.md.
    find_again: bool,
    /// Hold only these top-level folders; `/` stands for the documents that are in none [default: all]
    #[arg(long, value_name = "A,B", value_parser = super::folders::check)]
    folders: Option<Vec<String>>,
    #[command(flatten)]
    place: Place,
}

impl Place {
    fn over(self, base: Settings) -> Settings {
        let given = |text: String| Some(text).filter(|text| !text.is_empty());
        // A site that only repeats the name was never chosen, and follows a new name.
        let site = given(base.site).filter(|site| *site != base.name);
        let name = self.name.or(given(base.name)).unwrap_or_else(machine_name);
        Settings {
            site: self.site.or(site).unwrap_or_else(|| name.clone()),
            name,
            listen: self.listen.unwrap_or(base.listen),
            advertise: self.advertise.or(base.advertise),
            listen_on_443: self.listen_on_443 || base.listen_on_443,
            proxy: self.proxy.or(base.proxy),
            http: self.http.unwrap_or(base.http),
            up_kbit: self.up_kbit.unwrap_or(base.up_kbit),
            down_kbit: self.down_kbit.unwrap_or(base.down_kbit),
            metered: self.metered || base.metered,
            ..base
        }
    }
}

pub fn init(folder: &Folder, place: Place, run_line: &str) -> Result<()> {
    let settings = place.over(Settings::default());
    found_fleet(&[(folder.path().into(), settings.clone(), true)], Vec::new(), Policy::default())?;
    let profile = settings.profile(folder.secret()?.key(), settings.listen);
    let dialled = match (profile.address, profile.local_address) {
        (Some(address), _) => format!("Others will dial it at UDP {address}."),
        (None, Some(address)) => {
            format!("Peers on its network will dial it at UDP {address}; for the others, set `advertise`.")
        }
        _ if settings.guesses_address() => "This machine has no network yet; others can join once it has.".into(),
        _ => "It only dials out.".into(),
    };
    say(format!(
        "Founded a fleet, with {} at {} as its operator. {dialled}\nIts settings are in {}.\nNext: {run_line}",
        settings.name,
        settings.site,
        folder.path().join("config.toml").display(),
    ))
}

pub fn join(folder: &Folder, Join { ticket, find_again, folders, place }: Join, run_line: &str) -> Result<()> {
    let ticket: Ticket = ticket.parse().map_err(|why: &str| anyhow!(why))?;
    let folders = folders.map(|words| super::folders::parse_list(&words, |_| false)).transpose()?;
    let through = ticket.contacts.iter().map(|contact| contact.name.clone()).collect::<Vec<_>>().join(" or ");
    let settings;
    if folder.holds_a_peer() {
        let (_lock, mut known) = (folder.lock()?, folder.contacts_or_none()?);
        if known.invitation.is_none() {
            let shown = folder.path().display();
            ensure!(
                known.fleet.is_none_or(|ours| ours == ticket.fleet),
                "this ticket is for another fleet than that of the member in {shown}; to join both, choose another --dir"
            );
            ensure!(
                find_again,
                "{shown} already holds a member; run it, or to join anew, move that folder away or choose another --dir"
            );
            known.peers.retain(|old| ticket.contacts.iter().all(|new| new.key != old.key));
            known.peers.splice(..0, ticket.contacts);
            // The roster on its disk is older than this news, and must not replace it.
            folder.save_contacts(&Contacts { as_of: ticket.issued.max(known.as_of + 1), ..known })?;
            return say(format!("This member will also look for its fleet at {through}.\nNext: {run_line}"));
        }
        let data = folder.data();
        if known.fleet.is_some_and(|ours| ours != ticket.fleet) && disk::is_data_folder(&data) {
            ensure!(
                !super::doctor::examine(&data, &BadPages::find(&data))?.has_a_ledger(),
                "this ticket is for another fleet than the one that {} has read from; choose another --dir",
                folder.path().display()
            );
        }
        // One that was never admitted may try again, with another ticket or name.
        let earlier = folder.settings()?;
        settings = place.over(Settings { folders: folders.or(earlier.folders.clone()), ..earlier });
        ticket.check_site(&settings.site)?;
        folder.save_settings(&settings)?;
        folder.save_contacts(&ticket.into())?;
    } else {
        settings = place.over(Settings { folders, ..Settings::default() });
        folder.join(ticket, &settings)?;
    }
    say(format!("{} at {} is ready to join, through {through}.\nNext: {run_line}", settings.name, settings.site))
}
