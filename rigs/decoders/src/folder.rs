//! What people type and edit: tickets, the small files of a peer's folder, and a live socket's JSON.

use crate::fleet::profile;
use crate::{Target, parts};
use driftline_node::folder::{Contact, Contacts};
use driftline_node::live::FromClient;
use driftline_node::ticket::Ticket;
use driftline_node::{Folder, Settings};
use driftline_protocol::identity::Invitation;
use std::fs;

/// Which of the [`KINDS`], and its bytes.
pub const SMALL_FILES: Target = Target { name: "small-files", run: read, seeds };

#[derive(Clone, Copy)]
enum Kind {
    Ticket,
    /// The bytes inside a ticket, whose checksum is put right.
    TicketBody,
    LiveRequest,
    File(&'static str),
    /// What follows a spare's checksum.
    Spare(&'static str),
}

const KINDS: [Kind; 9] = [
    Kind::Ticket,
    Kind::TicketBody,
    Kind::LiveRequest,
    Kind::File("config.toml"),
    Kind::File("contacts.json"),
    Kind::File("key"),
    Kind::File("api-token"),
    Kind::Spare("key.spare"),
    Kind::Spare("contacts.json.spare"),
];

fn read(input: &[u8]) -> bool {
    let (kind, bytes) = parts::choose(&KINDS, input);
    match *kind {
        Kind::Ticket => String::from_utf8_lossy(bytes).parse::<Ticket>().is_ok(),
        Kind::TicketBody => {
            let ticket = postcard::from_bytes::<Ticket>(bytes);
            ticket.map(|ticket| assert_eq!(ticket.to_string().parse(), Ok(ticket))).is_ok()
        }
        Kind::LiveRequest => serde_json::from_slice::<FromClient>(bytes).is_ok(),
        Kind::File(name) => start_with(name, bytes),
        Kind::Spare(name) => start_with(name, &[format!("{:08x} ", crc32fast::hash(bytes)).as_bytes(), bytes].concat()),
    }
}

/// Reads a folder as a start does, after one of its files has been replaced.
fn start_with(name: &str, bytes: &[u8]) -> bool {
    with_folder(|folder| {
        fs::write(folder.path().join(name), bytes).expect("the disk works");
        let _ = folder.restore_from_spares();
        let settings = folder.settings().inspect(|settings| {
            assert_eq!(Settings::parse(&settings.commented()).ok().as_ref(), Some(settings));
        });
        [settings.is_ok(), folder.secret().is_ok(), folder.token().is_ok(), folder.contacts().is_ok()] == [true; 4]
    })
}

fn with_folder<T>(work: impl FnOnce(&Folder) -> T) -> T {
    let temporary = tempfile::tempdir().expect("there is a temporary folder");
    let (folder, mut settings) = (Folder::new(temporary.path()), Settings::new("ada", "base"));
    settings.addresses.insert("ship".into(), "ship.example:7701".into());
    folder.create(&settings).expect("the disk works");
    folder.save_contacts(&Contacts::among(&profile(0), [profile(1), profile(2)].iter())).expect("the disk works");
    work(&folder)
}

fn seeds() -> Vec<Vec<u8>> {
    let contacts = vec![Contact::from(&profile(1))];
    let ticket = Ticket {
        fleet: 9,
        invitation: Invitation([7; 16]),
        issued: 300,
        contacts,
        sites: vec!["hut".into()],
        inviter: None,
    };
    let live_requests = [
        r#"{"type":"watch","doc":"log","open":true,"expects":["00000000000000ff:3:1"]}"#,
        r#"{"type":"edit","id":"a","base":"00000000000000ff","patches":[[0,1,"é"]]}"#,
    ];
    with_folder(|folder| {
        let file = |name| fs::read(folder.path().join(name)).expect("it is there");
        let examples = |kind: &Kind| match *kind {
            Kind::Ticket => vec![ticket.to_string().into_bytes()],
            Kind::TicketBody => vec![postcard::to_allocvec(&ticket).expect("it is plain data")],
            Kind::LiveRequest => live_requests.map(Vec::from).into(),
            Kind::File(name) => vec![file(name)],
            Kind::Spare(name) => vec![file(name).split_off("checksum ".len())],
        };
        let seeds = |(number, kind)| examples(kind).into_iter().map(move |bytes| parts::chosen(number, &bytes));
        KINDS.iter().enumerate().flat_map(seeds).collect()
    })
}
