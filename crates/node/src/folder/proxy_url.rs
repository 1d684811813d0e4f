//! A proxy's address as people write it: `http://SHIP\ada:p^w@proxy:3128`.

use anyhow::{Context, Result};
use http::Uri;

pub struct ProxyUrl {
    /// Without the credentials.
    pub address: Uri,
    /// `USER:PASSWORD`.
    pub credentials: Option<Vec<u8>>,
}

impl ProxyUrl {
    /// The credentials are all that precedes the last `@`, so they may have characters that no URL can. The error never
    /// quotes them.
    pub fn parse(url: &str) -> Result<ProxyUrl> {
        let (scheme, rest) = url.trim().split_once("://").unwrap_or(("http", url.trim()));
        let (user, place) = rest.rsplit_once('@').map_or((None, rest), |(user, place)| (Some(user), place));
        let address = format!("http://{place}").parse().ok().filter(|_| scheme.eq_ignore_ascii_case("http"));
        let address = address.context("write a proxy as http://HOST:PORT or http://USER:PASSWORD@HOST:PORT")?;
        let credentials = user.map(|user| {
            let no_password = (!user.contains(':')).then_some(b':');
            percent_encoding::percent_decode_str(user).chain(no_password).collect()
        });
        Ok(ProxyUrl { address, credentials })
    }
}
