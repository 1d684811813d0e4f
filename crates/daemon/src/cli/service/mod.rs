//! Running a peer without a terminal: `service install` and `remove`, and `start` and `stop`.

mod background;
mod plan;

pub use background::{ensure_running, start, stop};
pub use plan::Manager;

use super::{say, usual_folder};
use crate::platform;
use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use driftline_node::Folder;
use plan::{Line, Plan, Subject};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// In the peer's folder, where no service manager keeps the log.
const LOG: &str = "log";

#[derive(Subcommand)]
pub enum Service {
    /// Start the peer now and with the machine, and put a launcher for its page among the applications
    Install,
    /// Stop the peer, and undo `install`; its folder stays as it is
    Remove,
}

impl Service {
    pub async fn run(self, folder: &Folder) -> Result<()> {
        match self {
            Service::Install => install(folder, plan_for(folder)?).await,
            Service::Remove => remove(folder, plan_for(folder)?).await,
        }
    }
}

fn plan_for(folder: &Folder) -> Result<Plan> {
    let text = |path: &Path| {
        let text = path.to_str().filter(|text| !text.contains(char::is_control)).map(String::from);
        text.with_context(|| format!("no service can name {path:?}; choose a plainer path"))
    };
    let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| PathBuf::from_iter(path.components()));
    let path = real(folder.path());
    let suffix = match usual_folder().is_some_and(|usual| real(&usual) == path) {
        true => String::new(),
        false => format!("-{:.6}", blake3::hash(path.as_os_str().as_encoded_bytes()).to_hex().as_str()),
    };
    let found = |place: Option<PathBuf>| place.context("this user has no home folder");
    let subject = Subject {
        suffix,
        program: text(&std::env::current_exe()?)?,
        folder: text(folder.path())?,
        home: found(dirs::home_dir())?,
        config: found(dirs::config_dir())?,
        data: found(dirs::data_dir())?,
    };
    Ok(Plan::of(platform::service_manager(folder), &subject))
}

fn is_installed(plan: &Plan) -> bool {
    plan.files[0].0.exists()
}

async fn install(folder: &Folder, plan: Plan) -> Result<()> {
    folder.require_finished()?;
    let settings = folder.next_settings()?;
    let was_installed = is_installed(&plan);
    if was_installed {
        let _or_it_was_not_enabled = plan.disable.as_ref().map(obey);
    }
    let write = |(path, text): &(PathBuf, String)| {
        let written = fs::create_dir_all(path.parent().unwrap_or(path)).and_then(|()| fs::write(path, text));
        let written =
            written.and_then(|()| if text.starts_with("#!") { platform::make_runnable(path) } else { Ok(()) });
        written.with_context(|| format!("cannot write {}", path.display()))
    };
    if let Err(error) = plan.files.iter().try_for_each(write).and_then(|()| plan.enable.iter().try_for_each(obey)) {
        let _as_far_as_it_got = delete_files(&plan);
        anyhow::bail!("{error:#}\nNo service is installed. `driftline start` runs the peer without one.");
    }
    let is_early = plan.starts_with_the_machine || plan.linger.as_ref().is_some_and(|line| obey(line).is_ok());
    // One that was started by hand would keep the service's own out.
    background::stop_if_running(folder).await?;
    ensure_running(folder).await?;

    let mut lines = vec![format!(
        "{} is running, and starts {}.",
        settings.name,
        if is_early { "with this machine" } else { "whenever you log on" }
    )];
    lines.extend(plan.has_launcher.then(|| "To open its page, choose Driftline among your applications.".into()));
    lines.push(format!("Its log: {}", plan.log.unwrap_or_else(|| folder.path().join(LOG).display().to_string())));
    let has_proxy =
        ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"].into_iter().any(|it| std::env::var_os(it).is_some());
    if has_proxy && settings.proxy.is_none() {
        lines.push(
            "A service may not see this terminal's proxy. If the peer needs it, set `proxy` in config.toml.".into(),
        );
    }
    say(lines.join("\n"))
}

async fn remove(folder: &Folder, plan: Plan) -> Result<()> {
    if !is_installed(&plan) {
        return say(format!("No service is installed for {}.", folder.path().display()));
    }
    let disabled = plan.disable.as_ref().map_or(Ok(()), obey);
    if folder.holds_a_peer() {
        background::stop_if_running(folder).await?;
    }
    delete_files(&plan)?;
    if let Err(error) = disabled {
        eprintln!("note: {error:#}");
    }
    say(format!(
        "The peer is stopped, and no longer starts by itself. Its documents stay in {}.",
        folder.path().display()
    ))
}

fn delete_files(plan: &Plan) -> Result<()> {
    for (path, _) in plan.files.iter().filter(|(path, _)| path.exists()) {
        fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
        // A Mac's launcher is a folder.
        let is_in_a_bundle = |folder: &&Path| folder.ancestors().any(|it| it.extension().is_some_and(|it| it == "app"));
        let _until_one_has_more = path.ancestors().skip(1).take_while(is_in_a_bundle).try_for_each(fs::remove_dir);
    }
    Ok(())
}

fn obey(line: &Line) -> Result<()> {
    let output = Command::new(&line[0]).args(&line[1..]).stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {}", line[0]))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{}` failed: {}", line.join(" "), complaint.trim());
    Ok(())
}
