//! What a service and its launcher consist of on each system: files to write, and commands to run. It does no I/O.

use std::path::{Path, PathBuf};

pub const ICON: &str = include_str!("icon.svg");

/// What starts programs on a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(dead_code, reason = "each system uses its own, and all are tested on any")]
pub enum Manager {
    /// For root. The peer runs as the owner of its folder.
    Systemd {
        owner: u32,
    },
    SystemdOfTheUser,
    Launchd {
        user: u32,
    },
    /// Windows runs what is in that folder when the user logs on.
    StartupFolder,
}

/// One peer, and where its user keeps things. No path has a control character.
pub struct Subject {
    /// Tells the services of several peers apart. It is empty for the usual folder.
    pub suffix: String,
    pub program: String,
    pub folder: String,
    pub home: PathBuf,
    /// Such as `~/.config`, or `%APPDATA%`.
    pub config: PathBuf,
    /// Such as `~/.local/share`.
    pub data: PathBuf,
}

pub type Line = Vec<String>;

#[derive(Default)]
pub struct Plan {
    /// The first is the service itself. Those that begin with `#!` are programs.
    pub files: Vec<(PathBuf, String)>,
    /// After the files are written.
    pub enable: Vec<Line>,
    /// Has it start before anyone logs on. It may be refused.
    pub linger: Option<Line>,
    /// None if the peer is simply run in the background.
    pub start: Option<Line>,
    /// Before the files are deleted.
    pub disable: Option<Line>,
    /// A command that shows the log, unless that is in the peer's folder.
    pub log: Option<String>,
    pub starts_with_the_machine: bool,
    pub has_launcher: bool,
}

impl Plan {
    pub fn of(manager: Manager, it: &Subject) -> Plan {
        match manager {
            Manager::Systemd { owner } => systemd(it, Some(owner)),
            Manager::SystemdOfTheUser => systemd(it, None),
            Manager::Launchd { user } => launchd(it, user),
            Manager::StartupFolder => startup_folder(it),
        }
    }
}

fn words(line: &str) -> Line {
    line.split_whitespace().map(String::from).collect()
}

fn systemd(it: &Subject, owner: Option<u32>) -> Plan {
    let (name, scope) = (format!("driftline{}", it.suffix), if owner.is_some() { "" } else { " --user" });
    let quoted = |word: &str| format!("\"{}\"", word.replace('\\', r"\\").replace('"', "\\\"").replace('%', "%%"));
    // Variables are expanded in the arguments, but not in the program's path.
    let (program, folder) = (quoted(&it.program), quoted(&it.folder).replace('$', "$$"));
    let (units, account, target) = match owner {
        // The capability is for `listen_on_443`.
        Some(owner) => (
            PathBuf::from("/etc/systemd/system"),
            format!("User={owner}\nAmbientCapabilities=CAP_NET_BIND_SERVICE\nProtectSystem=full\n"),
            "multi-user",
        ),
        None => (it.config.join("systemd/user"), String::new(), "default"),
    };
    // It waits for no network: a ship may have none, and the peer notices one that comes.
    let unit = format!(
        "[Unit]\nDescription=Driftline peer\n\n\
         [Service]\nExecStart={program} run --dir {folder}\nRestart=on-failure\nRestartSec=5\nNoNewPrivileges=yes\n{account}\n\
         [Install]\nWantedBy={target}.target\n"
    );
    let mut files = vec![(units.join(format!("{name}.service")), unit)];
    if owner.is_none() {
        files.push((it.data.join(format!("applications/{name}.desktop")), desktop_entry(it, &name)));
        files.push((it.data.join(format!("icons/hicolor/scalable/apps/{name}.svg")), ICON.into()));
    }
    let systemctl = |verb: &str| words(&format!("systemctl{scope} {verb}"));
    Plan {
        files,
        enable: vec![systemctl("daemon-reload"), systemctl(&format!("enable {name}"))],
        linger: owner.is_none().then(|| words("loginctl --no-ask-password enable-linger")),
        start: Some(systemctl(&format!("start {name}"))),
        disable: Some(systemctl(&format!("disable --now {name}"))),
        log: Some(format!("journalctl{scope} -u {name}")),
        starts_with_the_machine: owner.is_some(),
        has_launcher: owner.is_none(),
    }
}

fn desktop_entry(it: &Subject, icon: &str) -> String {
    // Backslashes are taken off twice: once for the value, and once for the quotes.
    let escaped =
        |word: &str| ["\\", "\"", "`", "$"].iter().fold(word.to_owned(), |w, c| w.replace(c, &format!("\\{c}")));
    let [program, folder] = [&it.program, &it.folder].map(|word| escaped(word).replace('\\', r"\\").replace('%', "%%"));
    format!(
        "[Desktop Entry]\nType=Application\nName=Driftline{}\nComment=Shared documents\nIcon={icon}\n\
         Exec=\"{program}\" open --from-launcher --dir \"{folder}\"\nCategories=Office;\n",
        it.suffix
    )
}

fn launchd(it: &Subject, user: u32) -> Plan {
    let (label, title) = (format!("driftline{}", it.suffix), format!("Driftline{}", it.suffix));
    let string = |text: &str| {
        format!("<string>{}</string>", text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"))
    };
    let plist = |entries: String| {
        format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<plist version=\"1.0\"><dict>\n{entries}</dict></plist>\n")
    };
    let agent = plist(format!(
        "<key>Label</key>{}\n<key>ProgramArguments</key><array>{}</array>\n<key>RunAtLoad</key><true/>\n\
         <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>\n<key>StandardErrorPath</key>{}\n",
        string(&label),
        [&it.program, "run", "--dir", &it.folder].map(string).concat(),
        string(&format!("{}/{}", it.folder, super::LOG)),
    ));
    let about = plist(format!(
        "<key>CFBundleName</key>{}\n<key>CFBundleExecutable</key><string>open</string>\n\
         <key>CFBundlePackageType</key><string>APPL</string>\n<key>LSUIElement</key><true/>\n",
        string(&title)
    ));
    let [program, folder] = [&it.program, &it.folder].map(|word| word.replace('\'', r"'\''"));
    let script = format!("#!/bin/sh\nexec '{program}' open --from-launcher --dir '{folder}'\n");
    let path = it.home.join(format!("Library/LaunchAgents/{label}.plist"));
    let bundle = it.home.join(format!("Applications/{title}.app/Contents"));
    Plan {
        enable: vec![[words(&format!("launchctl bootstrap gui/{user}")), vec![path.to_string_lossy().into()]].concat()],
        start: Some(words(&format!("launchctl kickstart gui/{user}/{label}"))),
        disable: Some(words(&format!("launchctl bootout gui/{user}/{label}"))),
        files: vec![(path, agent), (bundle.join("Info.plist"), about), (bundle.join("MacOS/open"), script)],
        has_launcher: true,
        ..Plan::default()
    }
}

fn startup_folder(it: &Subject) -> Plan {
    let programs = it.config.join(Path::new("Microsoft").join("Windows").join("Start Menu").join("Programs"));
    // A backslash at the end would escape the quote.
    let folder = if it.folder.ends_with('\\') { format!("{}.", it.folder) } else { it.folder.clone() };
    let [program, folder] = [&it.program, &folder].map(|word| word.replace('%', "%%"));
    // The first line has the rest read as UTF-8.
    let script = |verb| {
        format!("@chcp 65001 >nul\r\n@\"{program}\" {verb} --dir \"{folder}\" >nul\r\n@if errorlevel 1 pause\r\n")
    };
    let name = format!("Driftline{}.cmd", it.suffix);
    let files = vec![(programs.join("Startup").join(&name), script("start")), (programs.join(name), script("open"))];
    Plan { files, has_launcher: true, ..Plan::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(manager: Manager, folder: &str) -> Vec<String> {
        let (suffix, program, folder) = (String::new(), "/opt/field kit/driftline".into(), folder.into());
        let subject = Subject { suffix, program, folder, home: "/h".into(), config: "/c".into(), data: "/d".into() };
        Plan::of(manager, &subject).files.into_iter().map(|(_, text)| text).collect()
    }

    #[test]
    fn a_folders_name_stays_one_word_in_every_systems_files() {
        let odd = r#"/h/100% "ice" & $snow's"#;
        let linux = files(Manager::SystemdOfTheUser, odd);
        assert!(linux[0].contains(r#"="/opt/field kit/driftline" run --dir "/h/100%% \"ice\" & $$snow's""#));
        assert!(linux[1].contains(r#"--dir "/h/100%% \\"ice\\" & \\$snow's""#));
        let mac = files(Manager::Launchd { user: 501 }, odd);
        assert!(mac[0].contains(r#"<string>/h/100% "ice" &amp; $snow's</string>"#));
        assert!(mac[2].contains(r#"--dir '/h/100% "ice" & $snow'\''s'"#));
        assert!(files(Manager::StartupFolder, r"C:\100% Å & B\")[0].contains(r#"start --dir "C:\100%% Å & B\.""#));
    }

    #[test]
    fn roots_service_runs_as_the_owner_of_the_folder_and_has_no_launcher() {
        let [unit] = &files(Manager::Systemd { owner: 998 }, "/var/lib/driftline")[..] else { panic!() };
        assert!(unit.contains("\nUser=998\n") && unit.contains("WantedBy=multi-user.target"));
    }
}
