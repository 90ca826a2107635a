//! Delays that make a local S3 server behave like a public object store.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Duration;

use branchline_types::Error;
use rand::Rng;
use rand_distr::{Distribution, StandardNormal};
use serde::{Deserialize, Serialize};

const S3_MEDIAN_SECONDS: f64 = 0.025;
const S3_P99_SECONDS: f64 = 0.150;
const S3_BYTES_PER_SECOND: f64 = 90e6;
const STANDARD_NORMAL_P99: f64 = 2.3263;

/// The delay added to each request. Its text form is `none`, `s3` or a duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum LatencyProfile {
    #[default]
    None,
    /// A log-normal time to first byte with a median of 25 ms and a p99 of 150 ms, and 90 MB/s per request.
    S3,
    /// The same time to first byte for every request, and no bandwidth limit.
    Fixed(Duration),
}

impl LatencyProfile {
    pub(crate) fn sample_first_byte_delay(self, random: &mut impl Rng) -> Duration {
        match self {
            Self::None => Duration::ZERO,
            Self::S3 => {
                let deviation: f64 = StandardNormal.sample(random);
                let factor = (S3_P99_SECONDS / S3_MEDIAN_SECONDS).powf(deviation / STANDARD_NORMAL_P99);
                Duration::from_secs_f64(S3_MEDIAN_SECONDS * factor)
            }
            Self::Fixed(delay) => delay,
        }
    }

    pub(crate) fn compute_transfer_delay(self, byte_count: u64) -> Duration {
        match self {
            Self::S3 => Duration::from_secs_f64(byte_count as f64 / S3_BYTES_PER_SECOND),
            Self::None | Self::Fixed(_) => Duration::ZERO,
        }
    }
}

impl FromStr for LatencyProfile {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text.trim().to_lowercase().as_str() {
            "none" => Ok(Self::None),
            "s3" => Ok(Self::S3),
            duration => jiff::fmt::friendly::SpanParser::new()
                .parse_unsigned_duration(duration)
                .map(Self::Fixed)
                .map_err(|_| {
                    Error::invalid_input(format!("object latency {text:?} is not s3, none or a duration such as 20ms"))
                }),
        }
    }
}

impl Display for LatencyProfile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => formatter.write_str("none"),
            Self::S3 => formatter.write_str("s3"),
            Self::Fixed(delay) => write!(formatter, "{delay:?}"),
        }
    }
}

impl From<LatencyProfile> for String {
    fn from(profile: LatencyProfile) -> Self {
        profile.to_string()
    }
}

impl TryFrom<String> for LatencyProfile {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn s3_profile_has_its_stated_percentiles() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut delays: Vec<_> =
            (0..100_000).map(|_| LatencyProfile::S3.sample_first_byte_delay(&mut random)).collect();
        delays.sort();
        assert!((24..=25).contains(&delays[50_000].as_millis()), "median {:?}", delays[50_000]);
        assert!((145..=155).contains(&delays[99_000].as_millis()), "p99 {:?}", delays[99_000]);
    }

    #[test]
    fn text_form_round_trips() {
        for text in ["none", "s3", "20ms", "1.5s", "250µs"] {
            assert_eq!(text.parse::<LatencyProfile>().unwrap().to_string(), text);
        }
        assert!("20".parse::<LatencyProfile>().is_err());
    }
}
