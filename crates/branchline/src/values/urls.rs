//! URLs of services.

use std::net::IpAddr;

use reqwest::Url;

/// Tells whether requests to `url` would cross a network unencrypted.
pub fn is_plaintext_off_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    url.scheme() == "http" && !host.parse().map_or(host == "localhost", |address: IpAddr| address.is_loopback())
}
