//! The demo's prompt, at which its links are cut and mended.

use super::fleet::{Fleet, PeerView, Verb};
use std::io::Write;
use tokio::sync::mpsc;

const HELP: &str = "\
  status          each site's link, and the markers that its peers keep
  cut SITE        drop its link; its peers go on saving
  restore SITE    bring the link back
  remove SITE     cut it off and take it out of the roster, so that cleanup can go on
  return SITE     bring it back; its edits are fitted in and reported
  quit            or Ctrl-C: stop every peer and delete their folders";

/// Returns when the user quits. With no input to read, that is never.
pub async fn talk(fleet: &Fleet, tour: &str) {
    welcome(fleet, tour).await;
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
    loop {
        print!("\ndemo> ");
        let _ = std::io::stdout().flush();
        let Some(line) = lines.recv().await else { return std::future::pending().await };
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] | ["status"] => show_status(fleet).await,
            ["quit" | "exit"] => return,
            [verb, site] if let Ok(verb) = serde_json::from_value::<Verb>(verb.into()) => {
                if let Verb::Remove = verb {
                    println!("Asking the council…");
                }
                match fleet.act(site, verb).await {
                    Ok(()) => show_status(fleet).await,
                    Err(problem) => println!("That did not work: {problem}"),
                }
            }
            _ => println!("  {HELP}"),
        }
    }
}

async fn welcome(fleet: &Fleet, tour: &str) {
    let sites = fleet.view().await;
    let peers: usize = sites.iter().map(|site| site.peers.len()).sum();
    println!(
        "{peers} peers are running at {} sites. Their clocks and links run {}× as fast as life.\n",
        sites.len(),
        fleet.clock_scale
    );
    println!("Take the two-minute tour:\n\n  {tour}\n\nOr open a laptop at any site:\n");
    for site in &sites {
        let PeerView { name, url, token, .. } = &site.peers[0];
        println!("  {:<22}{url}/#token={token}", format!("{name} at {}", site.name));
    }
    let program = std::env::args().next().unwrap_or_default();
    let [shore, ship] = [0, 1].map(|site| fleet.folder.join(sites[site].peers[0].name).display().to_string());
    println!("\nOr try the command line, in another terminal:\n");
    println!("  echo 'Whales to port.' | {program} append logs/ice-watch.md --dir {ship}");
    println!("  {program} cat logs/ice-watch.md --dir {shore}");
    println!("  {program} edit plans/cargo.md --dir {ship}");
    println!("  {program} mirror {} --dir {shore}", fleet.folder.join("mirror").display());
    println!("  {program} status --dir {shore}");
    println!("\nHere you can work the links. Try `cut {}`.\n\n  {HELP}", sites[1].name);
}

async fn show_status(fleet: &Fleet) {
    for site in fleet.view().await {
        let link = match (site.cut, site.removed) {
            (true, true) => "cut, and removed".into(),
            (true, false) => "cut".into(),
            (false, true) => "returning".into(),
            (false, false) => format!("{} kbit/s, {} ms", site.kbit, site.rtt_ms),
        };
        let markers = |peer: &PeerView| format!("{} {}", peer.name, peer.markers.map_or("?".into(), |n| n.to_string()));
        let markers: Vec<String> = site.peers.iter().map(markers).collect();
        println!(
            "  {:<13}{link:<22}{:>6} kB sent   markers: {}",
            site.name,
            site.bytes_sent / 1000,
            markers.join(", ")
        );
    }
}
