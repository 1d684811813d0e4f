//! The main help, which lists the commands by what they are for. clap alone has one list for all.

use clap::Command;
use std::fmt::Write;

/// A command that is in none goes under the last.
const GROUPS: [(&str, &str); 8] = [
    ("Set up and run", "init join start stop restart run service open status demo"),
    ("Documents", "ls cat append edit search mv rm trash history diff restore"),
    ("Files and folders", "attach files import export mirror folders"),
    ("Needs attention", "conflicts collisions reports losses"),
    ("This site", "lan people usage budget schedule pause resume pack unpack"),
    ("The fleet", "members invite remove retire revoke voters policy"),
    ("Recover", "doctor revoked-edits give-up bring-home restore-council"),
    ("More", ""),
];

pub fn grouped(line: Command) -> Command {
    let place = |command: &&Command| {
        let position = |names: &str| names.split(' ').position(|name| name == command.get_name());
        let mut places = GROUPS.iter().enumerate().filter_map(|(group, (_, names))| Some((group, position(names)?)));
        places.next().unwrap_or((GROUPS.len() - 1, 0))
    };
    let mut commands = Vec::from_iter(line.get_subcommands().filter(|it| !it.is_hide_set()));
    commands.sort_by_key(place);
    let width = commands.iter().map(|it| it.get_name().len()).max().unwrap_or(0);
    let (heading, literal, mut lists) =
        (line.get_styles().get_header(), line.get_styles().get_literal(), String::new());
    for group in commands.chunk_by(|a, b| place(a).0 == place(b).0) {
        let _ = writeln!(lists, "\n{heading}{}:{heading:#}", GROUPS[place(&group[0]).0].0);
        for command in group {
            let about = command.get_about().unwrap_or_default();
            let _ = writeln!(lists, "  {literal}{:width$}{literal:#}  {about}", command.get_name());
        }
    }
    let template = format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n{lists}\n{heading}Options:{heading:#}\n{{options}}\n\n\
         `driftline help COMMAND` says more about one."
    );
    line.help_template(template)
}

#[test]
fn the_help_has_each_command_once_and_the_rare_ones_last() {
    use clap::CommandFactory;
    let help = grouped(super::Line::command()).render_help().to_string();
    for command in super::Line::command().get_subcommands().filter(|it| !it.is_hide_set()) {
        assert_eq!(help.matches(&format!("\n  {} ", command.get_name())).count(), 1, "{help}");
    }
    let order = ["Set up and run:", "\n  init ", "Documents:", "\n  cat ", "Recover:", "\n  give-up "];
    assert!(order.map(|it| help.find(it).unwrap()).is_sorted(), "{help}");
}
