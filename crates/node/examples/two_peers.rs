//! Two peers in one program. One founds a fleet and invites the other, and each sees what the other types.
//!
//!     cargo run --example two_peers

use anyhow::{Context, Result, ensure};
use driftline_node::{Code, Folder, FromPeer, Node, Patch, Policy, Settings, found_fleet};
use std::time::Duration;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let home = tempfile::tempdir()?;
    let [base_folder, ship_folder] = ["base", "ship"].map(|name| Folder::new(&home.path().join(name)));
    // Port 0 is any free one.
    let listen = "127.0.0.1:0".parse()?;
    let settings = |name| Settings { listen, ..Settings::new(name, name) };

    let is_operator = true;
    found_fleet(&[(base_folder.path().into(), settings("base"), is_operator)], Vec::new(), Policy::default())?;
    let base = Node::start(&base_folder)?;
    base.create("log").await?;
    base.append("log", "first entry", "wind 40 kn").await?;

    // A ticket is one word of text, which could go by e-mail.
    let ticket = base.invite(Duration::from_secs(3600)).await?.to_string();
    ship_folder.join(ticket.parse().map_err(anyhow::Error::msg)?, &settings("ship"))?;
    let ship = Node::start(&ship_folder)?;
    let seen = loop {
        match ship.read("log").await {
            Ok(seen) if !seen.text.is_empty() => break seen,
            Err(problem) if ![Code::Joining, Code::NoSuchDocument].contains(&problem.code) => {
                return Err(problem.into());
            }
            _ => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    };
    println!("the ship reads: {}", seen.text);

    let mut watch = base.watch("log").await?;
    ship.edit("log", "correction", seen.version, vec![Patch(5, 2, "55".into())]).await?;
    loop {
        if let FromPeer::Change { author, patches, .. } = watch.next().await.context("the base has stopped")? {
            println!("the base hears from {}: {patches:?}", author.unwrap_or_default());
            break;
        }
    }
    let text = base.read("log").await?.text;
    println!("the base reads: {text}");
    ensure!(text == "wind 55 kn");
    ship.stop().and(base.stop())
}

#[test]
fn it_runs() -> Result<()> {
    main()
}
