//! Files and folders that editors and systems leave beside people's own.

/// In lower case. A star stands for anything.
const FILES: [&str; 24] = [
    "*~",
    "#*#",
    "~$*",
    "*.bak",
    "*.orig",
    "*.rej",
    "*.save",
    "*.swp",
    "*.swo",
    "*.tmp",
    "*.part",
    "*.crdownload",
    "*.kate-swp",
    "*___jb_tmp___",
    "*___jb_old___",
    "*:zone.identifier",
    "saved-during-export-*",
    "autorun.inf",
    "desktop.ini",
    "ehthumbs.db",
    "thumbs.db",
    "icon\r",
    "indexervolumeguid",
    "wpsettings.dat",
];
const FOLDERS: [&str; 12] = [
    "system volume information",
    "$recycle.bin",
    "recycler",
    "found.0*",
    "__macosx",
    "network trash folder",
    "temporary items",
    "lost+found",
    "lost.dir",
    "@eadir",
    "#recycle",
    "nppbackup",
];

pub fn is_litter(name: &str, is_folder: bool) -> bool {
    let (name, patterns) = (name.to_lowercase(), if is_folder { &FOLDERS[..] } else { &FILES[..] });
    patterns.iter().any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => name.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => name == *pattern,
    })
}
