//! The releases of etcd that a node uses.

use semver::Version;

/// Returns the reason for not using a member.
pub fn check_version(text: &str) -> Result<(), String> {
    let version = Version::parse(text).map_err(|error| format!("etcd reports the version {text:?}: {error}"))?;
    match (version.major, version.minor, version.patch) {
        (3, 5, 0..=2) => Err(format!("etcd {text} can lose commits in a crash; upgrade it to 3.5.3 or later")),
        release if release < (3, 4, 0) => Err(format!("etcd {text} is not supported; upgrade it to 3.4 or later")),
        _ => Ok(()),
    }
}

#[test]
fn releases_that_are_too_old_or_lose_commits_are_refused() {
    assert!(["3.3.27", "3.5.0", "3.5.0-rc.1", "3.5.2", "", "3"].iter().all(|text| check_version(text).is_err()));
    assert!(["3.4.16", "3.5.3", "3.5.21", "3.6.0-rc.1", "4.0.0"].iter().all(|text| check_version(text).is_ok()));
}
