//! Private files, by access lists that name only this user, the system and the administrators.

use super::{checked, wide};
use std::fs::{self, File};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;
use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSecurityDescriptorToStringSecurityDescriptorW, ConvertSidToStringSidW,
    ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetFileSecurityW, GetTokenInformation, OBJECT_SECURITY_INFORMATION,
    OWNER_SECURITY_INFORMATION, PROTECTED_DACL_SECURITY_INFORMATION, SetFileSecurityW, TOKEN_QUERY, TOKEN_USER,
    TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::FILE_SHARE_DELETE;
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

/// The system, the administrators, the built-in administrator, and two names for a file's owner.
const TRUSTED: [&str; 5] = ["SY", "BA", "LA", "CO", "OW"];

/// Makes or empties a file that only this user can read.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    // Nobody else can open it while this handle lasts, so nobody gets in before it has its list.
    let file = File::options().write(true).create(true).truncate(true).share_mode(FILE_SHARE_DELETE).open(path)?;
    make_private(path).map(|()| file)
}

/// Makes a new folder that only this user can enter. What is made in it inherits that.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::create_dir(path).and_then(|()| make_private(path))
}

/// False if it is missing.
pub fn is_open_to_others(path: &Path) -> bool {
    describe(path, DACL_SECURITY_INFORMATION).is_ok_and(|list| user().is_ok_and(|user| admits_others(&list, &user)))
}

/// Shuts other users out of a file, or out of a folder and the files in it.
pub fn make_private(path: &Path) -> io::Result<()> {
    let (inherited, mut descriptor) = (if path.is_dir() { "OICI" } else { "" }, null_mut());
    let entries = [&user()?, "SY", "BA"].map(|whom| format!("(A;{inherited};FA;;;{whom})"));
    let (list, name) = (wide(format!("D:P{}", entries.concat())), wide(path));
    // SAFETY: both strings end in a zero, and the descriptor is freed only after its use.
    unsafe {
        let (list, into) = (list.as_ptr(), &raw mut descriptor);
        checked(ConvertStringSecurityDescriptorToSecurityDescriptorW(list, SDDL_REVISION_1, into, null_mut()))?;
        let what = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
        let set = checked(SetFileSecurityW(name.as_ptr(), what, descriptor));
        LocalFree(descriptor);
        set?;
    }
    // Unlike Unix, Windows lets a user reach a file inside a folder that is shut to them.
    let files = fs::read_dir(path).into_iter().flatten().flatten().map(|file| file.path());
    files.filter(|file| file.is_file() && is_open_to_others(file)).try_for_each(|file| make_private(&file))
}

/// Whether `path` belongs to this user or the administrators, or to the owner of one of `others`.
pub fn has_a_trusted_owner(path: &Path, others: [&Path; 2]) -> io::Result<bool> {
    let owner = |path| describe(path, OWNER_SECURITY_INFORMATION).map(|it| it.trim_start_matches("O:").to_owned());
    let its = owner(path)?;
    Ok(TRUSTED.contains(&&*its) || [owner(others[0])?, owner(others[1])?, user()?].contains(&its))
}

/// A list is a row of entries, such as `(A;;FA;;;SY)`. Those that allow begin with `A`, and each ends with whom it is for.
/// A null list has no entries, and admits everyone.
fn admits_others(list: &str, user: &str) -> bool {
    let mut admitted = list.split(['(', ')']).filter(|it| it.starts_with("A;")).filter_map(|it| it.rsplit(';').next());
    list.contains("NO_ACCESS_CONTROL") || admitted.any(|whom| whom != user && !TRUSTED.contains(&whom))
}

/// A part of its security descriptor, as text.
fn describe(path: &Path, what: OBJECT_SECURITY_INFORMATION) -> io::Result<String> {
    // Words, for their alignment. No list is longer than 64 KiB.
    let (name, mut descriptor, mut needed, mut text) = (wide(path), vec![0u64; 9 << 10], 0, null_mut());
    let (len, descriptor) = (size_of_val(&*descriptor) as u32, descriptor.as_mut_ptr().cast());
    // SAFETY: the name ends in a zero, and the buffer is as long as `len` says.
    unsafe {
        checked(GetFileSecurityW(name.as_ptr(), what, descriptor, len, &raw mut needed))?;
        let into = &raw mut text;
        checked(ConvertSecurityDescriptorToStringSecurityDescriptorW(
            descriptor,
            SDDL_REVISION_1,
            what,
            into,
            null_mut(),
        ))?;
        Ok(take_string(text))
    }
}

/// The security id of whoever runs this process.
fn user() -> io::Result<String> {
    let (mut token, mut answer, mut needed, mut text) = (null_mut(), [0u64; 32], 0, null_mut());
    // SAFETY: the buffer is aligned and as long as is said, and the id that is read lies inside it.
    unsafe {
        checked(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &raw mut token))?;
        let (token, len) = (OwnedHandle::from_raw_handle(token), size_of_val(&answer) as u32);
        checked(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            answer.as_mut_ptr().cast(),
            len,
            &raw mut needed,
        ))?;
        checked(ConvertSidToStringSidW((*answer.as_ptr().cast::<TOKEN_USER>()).User.Sid, &raw mut text))?;
        Ok(take_string(text))
    }
}

/// # Safety
///
/// The system must have allocated it, and it must end in a zero. It is freed.
unsafe fn take_string(text: *mut u16) -> String {
    unsafe {
        let len = (0..).take_while(|&at| *text.add(at) != 0).count();
        let string = String::from_utf16_lossy(std::slice::from_raw_parts(text, len));
        LocalFree(text.cast());
        string
    }
}
