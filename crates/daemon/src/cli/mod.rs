//! The command line. `init`, `join`, `run`, `start`, `service` and `doctor` work on a peer's folder; the rest are clients of its API.

mod append;
mod attachments;
mod conflicts;
mod doctor;
mod documents;
mod files;
mod fleet;
mod folders;
mod forks;
mod help;
mod history;
mod losses;
mod manuals;
mod names;
mod open;
mod parcels;
mod people;
mod reports;
mod restore;
mod revoked;
mod run;
mod salvage;
pub(crate) mod service;
mod setup;
mod status;
mod usage;
pub(crate) mod words;

pub(crate) use losses::give_up_if_hopeless;
pub(crate) use names::create;

use crate::demo::Demo;
use crate::http::search;
use crate::{Client, platform};
use anyhow::{Context, Result};
use clap::{Args, CommandFactory, FromArgMatches, Parser, Subcommand};
use driftline_node::Folder;
use driftline_node::problem::{Code, Problem};
use serde::Serialize;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use words::{harmless_json, harmless_lines};

/// A script may start a peer and use it in its next line.
const TIME_TO_START: Duration = Duration::from_secs(2);

/// Shared documents for stations and ships, over links that keep dropping.
#[derive(Parser)]
#[command(name = "driftline", version = &*format!("{} (wire format {})", env!("CARGO_PKG_VERSION"), driftline_node::WIRE_FORMAT).leak())]
struct Line {
    /// The peer's folder [default: driftline, in the user's data folder]
    #[arg(long, global = true, env = "DRIFTLINE_DIR")]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Found a fleet, with this peer as its first operator
    Init(setup::Place),
    /// Prepare a peer to join a fleet; `run` completes the joining
    Join(setup::Join),
    /// Run the peer, in the foreground
    Run(run::Run),
    /// Run the peer in the background, by its service if it has one
    Start,
    /// Stop the running peer
    Stop,
    /// Stop it and start it, as after an upgrade or a change to config.toml
    Restart,
    /// Have the peer start with the machine, or no longer
    #[command(subcommand)]
    Service(service::Service),
    /// Open the peer's page in a browser, signed in; starts the peer if need be
    Open(open::Open),
    /// Serve the page to the site's tablets and phones, or no longer
    Lan(people::Lan),
    /// List, add or remove those who may sign in here from their own devices
    People(people::People),
    /// Say whether edits are safe, who has them, and who holds up cleanup
    Status(status::Ask),
    /// List the documents
    Ls(Format),
    /// Print a document
    Cat { doc: String },
    /// Add standard input to the end of a document, line by line as it comes; creates the document if need be
    Append {
        doc: String,
        #[command(flatten)]
        decoding: crate::files::decoding::Decoding,
    },
    /// Add pictures, PDFs or other files to the fleet, with links at the end of a document; creates the document if need be
    Attach(attachments::Attach),
    /// List the attachments, fetch some, or print one
    Files(attachments::Files),
    /// List a document's earlier versions, with who changed it and when
    History(history::History),
    /// Show who wrote and deleted what between two versions
    Diff(history::Diff),
    /// Bring back an earlier version or one deletion, or take every document back to a moment
    Restore(restore::Restore),
    /// Rename a document, an attachment or a folder, or move it to another folder
    Mv(names::Move),
    /// Move documents or attachments to the trash
    Rm(names::Remove),
    /// List the trash, restore from it, or empty it
    Trash(names::Trash),
    /// List the renames and deletions that have crossed
    Collisions(Format),
    /// List the fleet's top-level folders, choose those that this peer holds, or protect one
    Folders(folders::Folders),
    /// Find documents by their words
    Search {
        #[arg(required = true)]
        words: Vec<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Bring a text file, or all those in a folder, into the documents
    Import(files::Import),
    /// Write every document to a file in a folder
    Export(files::Export),
    /// Open a document in $EDITOR, and merge each save; creates the document if need be
    Edit { doc: String },
    /// Keep a folder of plain files and the documents in step, both ways, until stopped
    Mirror(files::Mirror),
    /// List the passages that people changed while they were apart, or settle one
    Conflicts(conflicts::Conflicts),
    /// Say what became of this peer's edits after a removal or a restore
    Reports(Format),
    /// Say what damage to a disk has cost this peer
    Losses(losses::Losses),
    /// Begin damaged documents anew on every peer, with what can be read here, when nobody has a good copy
    GiveUp(losses::GiveUp),
    /// After a fork, give this peer the edits that only a folder of the abandoned side has
    BringHome(forks::BringHome),
    /// Say how many bytes this site's link has carried, by day and month
    Usage(Format),
    /// Show or set the most that this site may use in a month
    Budget(usage::Budget),
    /// Show or set the times of day at which this site uses its link
    Schedule(usage::Schedule),
    /// Have this site send nothing to any other; editing goes on
    Pause,
    /// End a pause, or near the budget catch up once more today
    Resume,
    /// Write parcels with all that a site has not acknowledged, for a stick or a mail
    Pack(parcels::Pack),
    /// Read parcels from another site, and say what came
    Unpack(parcels::Unpack),
    /// List the roster and its history, and who holds up cleanup
    Members(Format),
    /// Print a ticket with which another peer can join
    Invite(fleet::Invite),
    /// Stop waiting for members; they return by themselves when next in contact
    Remove(fleet::Expel),
    /// Free the names of broken or sold laptops; their edits are still carried home
    Retire(fleet::Expel),
    /// Shut stolen laptops out, with whatever they wrote that no checkpoint holds
    Revoke(fleet::Expel),
    /// List the edits that revocations have taken out, or bring them back
    RevokedEdits(revoked::Revoked),
    /// Show or choose the council's voters
    Voters(fleet::Voters),
    /// Show or set how long a member may be silent
    Policy(fleet::Policy),
    /// Begin a new council on this peer, when the majority of the old one is lost for good
    RestoreCouncil(fleet::Restore),
    /// Check a stopped peer's folder for damage, and perhaps write out all the text that can be read
    Doctor(doctor::Doctor),
    /// Run a small fleet on this machine, with satellite links that can be cut
    Demo(Demo),
    /// Print a script with which a shell completes these commands
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages to a folder
    #[command(hide = true)]
    Man { folder: PathBuf },
}

#[derive(Args, Clone, Copy)]
struct Format {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Format {
    fn print<T: Serialize>(self, value: &T, in_words: impl FnOnce(&T) -> String) -> Result<()> {
        say(if self.json { harmless_json(&serde_json::to_string_pretty(value)?) } else { in_words(value) })
    }
}

/// Does what the command line says.
pub fn main() -> ExitCode {
    let line = Line::from_arg_matches(&help::grouped(Line::command()).get_matches()).unwrap_or_else(|it| it.exit());
    // These two end soon, and their threads would queue for a shared heap.
    if !matches!(line.command, Command::Import(_) | Command::Export(_)) {
        driftline_node::heap::keep_compact();
    }
    let runtime =
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(search::THREADS).enable_all().build();
    match runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(execute(line))) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let hint = match Problem::code_of(&error) {
                Some(Code::NotHeld) => "; `driftline folders add` fetches one",
                _ => "",
            };
            let _ = writeln!(std::io::stderr(), "error: {}{hint}", harmless_lines(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

async fn execute(Line { dir, command }: Line) -> Result<()> {
    let is_default = dir.is_none();
    anyhow::ensure!(
        !matches!(command, Command::Demo(_)) || dir == std::env::var_os("DRIFTLINE_DIR").map(PathBuf::from),
        "the demo takes no --dir; it keeps its peers in a temporary folder, which TMPDIR chooses"
    );
    let dir = dir.or_else(usual_folder).context("name a folder with --dir")?;
    let folder = Folder::new(&dir);
    let at = if is_default { String::new() } else { format!(" --dir {}", dir.display()) };
    let run_line =
        format!("driftline start{at}\nOr, to have it start now and with this machine: driftline service install{at}");
    let peer = connect(&folder);
    if matches!(command, Command::Init(_) | Command::Join(_) | Command::Run(_)) {
        platform::make_new_files_private();
    }
    let mut is_arriving = false;
    if matches!(
        command,
        Command::Ls(_) | Command::Search { .. } | Command::Export(_) | Command::Mirror(_) | Command::Restore(_)
    ) {
        // On standard error, so that scripts read what they always did.
        let chosen = folder.settings().ok().and_then(|settings| settings.folders);
        folders::coverage(chosen.as_deref()).into_iter().for_each(|note| eprintln!("{note}"));
        is_arriving = folders::are_arriving(&connect(&folder).await?).await?;
        if is_arriving {
            eprintln!("Some folders are still arriving, and what has not come is left out.");
        }
    }
    match command {
        Command::Init(place) => setup::init(&folder, place, &run_line),
        Command::Join(join) => setup::join(&folder, join, &run_line),
        Command::Run(run) => run::run(&folder, run).await,
        Command::Start => service::start(&folder).await,
        Command::Stop => service::stop(&folder).await,
        Command::Restart => {
            service::stop(&folder).await?;
            service::start(&folder).await
        }
        Command::Service(service) => service.run(&folder).await,
        Command::Open(open) => open.run(&folder).await,
        Command::Lan(lan) => lan.run(&peer.await?).await,
        Command::People(people) => people.run(&peer.await?).await,
        Command::Status(ask) => status::status(&peer.await?, ask).await,
        Command::Ls(format) => documents::list(&peer.await?, format).await,
        Command::Cat { doc } => documents::cat(&peer.await?, &doc).await,
        Command::Append { doc, decoding } => append::append(&folder, peer.await?, &doc, decoding).await,
        Command::Attach(attach) => attach.run(&peer.await?).await,
        Command::Files(files) => files.run(&peer.await?).await,
        Command::History(history) => history.run(&peer.await?).await,
        Command::Diff(diff) => diff.run(&peer.await?).await,
        Command::Restore(restore) => restore.run(&peer.await?).await,
        Command::Mv(rename) => names::rename(&peer.await?, rename).await,
        Command::Rm(remove) => names::remove(&peer.await?, remove).await,
        Command::Trash(trash) => names::trash(&peer.await?, trash).await,
        Command::Collisions(format) => names::collisions(&peer.await?, format).await,
        Command::Folders(folders) => folders.run(&peer.await?).await,
        Command::Search { words, format } => documents::search(&peer.await?, &words.join(" "), format).await,
        Command::Import(import) => import.run(&folder, &peer.await?).await,
        Command::Export(export) => {
            export.run(&peer.await?).await?;
            anyhow::ensure!(
                !is_arriving,
                "the export is incomplete; repeat it when `driftline folders` shows none as arriving"
            );
            Ok(())
        }
        Command::Edit { doc } => files::edit(&folder, &peer.await?, &doc).await,
        Command::Mirror(mirror) => mirror.run(&folder, peer.await?).await,
        Command::Conflicts(conflicts) => conflicts.run(&peer.await?).await,
        Command::Reports(format) => reports::reports(&peer.await?, format).await,
        Command::Losses(losses) => losses::losses(&peer.await?, losses).await,
        Command::GiveUp(give_up) => losses::give_up(&peer.await?, give_up).await,
        Command::BringHome(from) => forks::bring_home(&peer.await?, from).await,
        Command::Usage(format) => usage::usage(&peer.await?, format).await,
        Command::Budget(budget) => usage::budget(&peer.await?, budget).await,
        Command::Schedule(schedule) => usage::schedule(&peer.await?, schedule).await,
        Command::Pause => usage::switch(&peer.await?, "pause").await,
        Command::Resume => usage::switch(&peer.await?, "resume").await,
        Command::Pack(pack) => parcels::pack(&peer.await?, pack).await,
        Command::Unpack(unpack) => parcels::unpack(&peer.await?, unpack).await,
        Command::Members(format) => fleet::members(&peer.await?, format).await,
        Command::Invite(invite) => fleet::invite(&peer.await?, invite).await,
        Command::Remove(expel) => fleet::expel(&peer.await?, expel, "remove").await,
        Command::Retire(expel) => fleet::expel(&peer.await?, expel, "retire").await,
        Command::Revoke(expel) => fleet::expel(&peer.await?, expel, "revoke").await,
        Command::RevokedEdits(which) => revoked::revoked(&peer.await?, which).await,
        Command::Voters(voters) => fleet::voters(&peer.await?, voters).await,
        Command::Policy(policy) => fleet::policy(&peer.await?, policy).await,
        Command::RestoreCouncil(restore) => fleet::restore(&peer.await?, restore).await,
        Command::Doctor(doctor) => doctor.run(&folder),
        Command::Demo(demo) => demo.run(platform::stop_signal()?).await,
        Command::Completions { shell } => manuals::completions(Line::command(), shell),
        Command::Man { folder } => manuals::man(Line::command(), &folder),
    }
}

/// On Windows it is not in the part of a profile that roams, since a peer must not be copied.
fn usual_folder() -> Option<PathBuf> {
    Some(dirs::data_local_dir()?.join("driftline"))
}

async fn connect(folder: &Folder) -> Result<Client> {
    let started = Instant::now();
    loop {
        let client = Client::of(folder)?;
        let connected = tokio::time::timeout(TIME_TO_START, tokio::net::TcpStream::connect(client.address)).await;
        if matches!(connected, Ok(Ok(_))) || started.elapsed() > TIME_TO_START {
            return Ok(client);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Prints whole lines, which may quote other people.
fn say(text: impl AsRef<str>) -> Result<()> {
    print(&format!("{}\n", harmless_lines(text.as_ref().trim_end_matches('\n'))))
}

/// A reader that has seen enough, like `head`, is no error.
fn print(text: &str) -> Result<()> {
    let mut out = std::io::stdout().lock();
    match out.write_all(text.as_bytes()).and_then(|()| out.flush()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
