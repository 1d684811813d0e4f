//! `lan` and `people`: letting the site's tablets and phones in.

use super::words::{date, harmless, table};
use super::{Format, print, say};
use crate::client::{Client, segment};
use crate::http::lan::{self, SetLan};
use crate::http::people::{AddPerson, Pairing, Person, SignedOut};
use crate::http::roles::Role;
use anyhow::Result;
use clap::{Args, Subcommand};
use std::io::IsTerminal;
use std::net::SocketAddr;

#[derive(Args)]
pub struct Lan {
    #[command(subcommand)]
    switch: Option<Switch>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Switch {
    /// Serve the page to the site's network by HTTPS, now and after restarts
    On {
        /// Where to listen [default: as last time, and at first 0.0.0.0:7743]
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
    },
    /// Stop that. Devices stay paired
    Off,
}

impl Lan {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let lan: lan::Lan = match self.switch {
            Some(Switch::On { listen }) => peer.put("/v1/lan", &SetLan { on: true, listen }).await?,
            Some(Switch::Off) => peer.put("/v1/lan", &SetLan { on: false, listen: None }).await?,
            None => peer.get("/v1/lan").await?,
        };
        self.format.print(&lan, |lan| match (&lan.problem, &lan.address) {
            (Some(problem), _) => format!("Warning: {problem}"),
            (None, None) => "The page is not served to the site. `driftline lan on` does that.".into(),
            (None, Some(address)) => format!(
                "The page is served to the site at {address}\n\
                 Let someone in with `driftline people add NAME`.\n\
                 A browser warns at first, since this peer has made its own certificate. Its SHA-256 is\n  {}\n\
                 To end the warnings, install {address}driftline.crt on the device. That has the SHA-256\n  {}",
                lan.fingerprint.as_deref().unwrap_or_default(),
                lan.authority_fingerprint.as_deref().unwrap_or_default()
            ),
        })
    }
}

#[derive(Args)]
pub struct People {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Print a link, its QR code and digits, which sign one device in. Repeat it for each further device
    Add {
        name: String,
        /// They may only read, on all their devices
        #[arg(long)]
        read_only: bool,
        /// They may write again
        #[arg(long, conflicts_with = "read_only")]
        write: bool,
        /// Where devices find the page, if that is behind a proxy
        #[arg(long, value_name = "URL")]
        address: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Sign a person's devices out at once. What they wrote stays
    Remove {
        name: String,
        /// Only the device with this id, as `driftline people` lists it
        #[arg(long, value_name = "ID")]
        device: Option<String>,
    },
}

impl People {
    pub async fn run(self, peer: &Client) -> Result<()> {
        match self.action {
            None => self.format.print(&peer.get::<Vec<Person>>("/v1/people").await?, |people| list(people)),
            Some(Action::Add { name, read_only, write, address, format }) => {
                let format = Format { json: format.json || self.format.json };
                let read_only = (read_only || write).then_some(read_only);
                let pairing: Pairing = peer.post("/v1/people", &AddPerson { name, read_only, address }).await?;
                if !format.json {
                    print(&drawn(&pairing.qr, std::io::stdout().is_terminal()))?;
                }
                format.print(&pairing, instructions)
            }
            Some(Action::Remove { name, device }) => {
                let which = device.as_deref().map(|id| format!("/devices/{}", segment(id))).unwrap_or_default();
                peer.delete::<SignedOut>(&format!("/v1/people/{}{which}", segment(&name))).await?;
                say(match device {
                    Some(_) => "That device is signed out.".into(),
                    None => format!("{name} is removed, and signed out everywhere."),
                })
            }
        }
    }
}

fn rights(role: Role) -> &'static str {
    if role == Role::Read { "only read" } else { "read and write" }
}

fn list(people: &[Person]) -> String {
    if people.is_empty() {
        return "Nobody has been added. `driftline people add NAME` lets someone's tablet or phone in.".into();
    }
    let rows = people.iter().flat_map(|person| {
        let row =
            |[device, id, since]: [String; 3]| [harmless(&person.name), rights(person.role).into(), device, id, since];
        let none = person.devices.is_empty().then(|| ["(none)".into(), String::new(), String::new()]);
        Vec::from_iter(
            person.devices.iter().map(|it| [harmless(&it.name), it.id.clone(), date(it.since)]).chain(none).map(row),
        )
    });
    table(["NAME", "MAY", "DEVICE", "ID", "SINCE"], rows)
}

fn instructions(Pairing { name, role, address, is_shared, link, digits, .. }: &Pairing) -> String {
    let alone = "\nOther machines cannot reach that address. For them, run `driftline lan on`, and then this again.";
    format!(
        "{name} may {}. On their device, scan the code or open\n  {link}\n\
         Or go to {address} and type {digits}\nThis signs one device in, within ten minutes.{}",
        rights(*role),
        if *is_shared { "" } else { alone }
    )
}

/// Two rows to a line, inside the light margin that a scanner needs. A terminal is told the colours, whatever its own.
fn drawn(qr: &[String], is_terminal: bool) -> String {
    const MARGIN: usize = 4;
    let is_dark = |x: usize, y: usize| {
        let row = qr.get(y.wrapping_sub(MARGIN));
        row.is_some_and(|row| row.as_bytes().get(x.wrapping_sub(MARGIN)) == Some(&b'#'))
    };
    let (size, [black_on_white, reset]) =
        (qr.len() + 2 * MARGIN, if is_terminal { ["\x1b[30;107m", "\x1b[0m"] } else { [""; 2] });
    let line = |y| {
        let squares =
            (0..size).map(|x| [' ', '▀', '▄', '█'][usize::from(is_dark(x, y)) + 2 * usize::from(is_dark(x, y + 1))]);
        format!("{black_on_white}{}{reset}\n", String::from_iter(squares))
    };
    (0..size).step_by(2).map(line).collect()
}
