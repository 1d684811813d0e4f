//! Only root can give a file away. So a file that replaces another user's names its old owner in its access list.

use cap_std::fs::{File, Metadata, MetadataExt};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use std::collections::BTreeMap;
use std::io;

pub(super) const ACCESS_LIST: &[u8] = b"system.posix_acl_access";
/// Of all names of attributes, and of one value, on Linux.
pub(super) const MAX_BYTES: usize = 64 << 10;

/// Linux stores a list as this version, and then entries in the order of their tags.
const VERSION: u32 = 2;
const OWNER: u32 = 1;
const USER: u32 = 2;
const OWN_GROUP: u32 = 4;
const GROUP: u32 = 8;
const MASK: u32 = 16;
const OTHERS: u32 = 32;
const NO_ID: u32 = u32::MAX;
const WRITE: u32 = 2;

/// Lets the owner and the group of the `old` file write to the `new`, if they could. That has the old mode and list.
pub(super) fn keep_writers(new: &File, old: &Metadata) -> io::Result<()> {
    let now = new.metadata()?;
    let [owner, group, others] = [6, 3, 0].map(|shift| old.mode() >> shift & 7);
    let has_lost_its_owner = now.uid() != old.uid() && old.uid() != 0 && owner & !others & WRITE != 0;
    let has_lost_its_group = now.gid() != old.gid() && group & !others & WRITE != 0;
    if !has_lost_its_owner && !has_lost_its_group {
        return Ok(());
    }
    let mut list = list_of(new);
    for (tag, rights) in [(OWNER, owner), (OWN_GROUP, group), (OTHERS, others)] {
        list.entry((tag, NO_ID)).or_insert(rights);
    }
    // The mode's middle part is the mask. It is about to be widened, which must give nobody else more.
    list.iter_mut().filter(|((tag, _), _)| [USER, OWN_GROUP, GROUP].contains(tag)).for_each(|(_, it)| *it &= group);
    if has_lost_its_group {
        let rights = list.insert((OWN_GROUP, NO_ID), others).unwrap_or(group);
        list.insert((GROUP, old.gid()), rights);
    }
    list.extend(has_lost_its_owner.then_some(((USER, old.uid()), owner)));
    list.insert((MASK, NO_ID), group | owner);
    let words = [VERSION].into_iter().chain(list.into_iter().flat_map(|((tag, id), rights)| [tag | rights << 16, id]));
    let bytes = Vec::from_iter(words.flat_map(u32::to_le_bytes));
    let is_listed = cfg!(target_os = "linux") && fsetxattr(new, ACCESS_LIST, &bytes, XattrFlags::empty()).is_ok();
    // A group that may write to a file has its owner among its members.
    if is_listed || group & WRITE != 0 && !has_lost_its_group {
        return Ok(());
    }
    Err(io::Error::other(
        "its file is another user's, who could no longer write to it; give it to a group that has both users and may write",
    ))
}

/// The rights of each tag and id. Empty if it has only a mode.
fn list_of(file: &File) -> BTreeMap<(u32, u32), u32> {
    let mut bytes = vec![0; MAX_BYTES];
    let len = fgetxattr(file, ACCESS_LIST, &mut bytes[..]).unwrap_or(0);
    let words = Vec::from_iter(bytes[..len].as_chunks().0.iter().skip(1).map(|it| u32::from_le_bytes(*it)));
    words.as_chunks().0.iter().map(|&[head, id]| ((head & 0xffff, id), head >> 16)).collect()
}
