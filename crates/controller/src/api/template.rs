//! Masked templates.

pub use branchline_masking::MaskingReport;
use branchline_types::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `POST /v1/databases/{database}/templates` returns the [`Template`] once it is ready.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTemplate {
    pub name: String,
    /// It must have `rules_file`.
    pub settings: TemplateSettings,
}

/// `POST /v1/databases/{database}/templates/{template}/refresh` returns the [`Template`] once its new version is ready.
/// An absent field keeps its value, and a failed refresh changes none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TemplateSettings {
    /// The text of the rules file.
    pub rules_file: Option<String>,
    /// The branch to copy. Defaults to [`WRITES_BRANCH`](super::WRITES_BRANCH).
    pub source: Option<String>,
    /// The time from the end of one refresh to the start of the next. The default, 0, means no scheduled refresh.
    pub refresh_interval_seconds: Option<u64>,
    /// The number of sessions that rewrite tables and build indexes. Defaults to 4.
    pub job_count: Option<usize>,
    /// Shares the tables whose columns are all kept, and their indexes, without a scan. Their deleted rows and old values
    /// then stay readable for a branch's superuser. Defaults to false.
    pub keep_deleted_rows: Option<bool>,
}

/// `GET /v1/databases/{database}/templates` returns an array of these.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Template {
    pub name: String,
    pub database: String,
    /// Null for the branch that has `writes`.
    pub source: Option<String>,
    /// The template has the source's commits up to this time.
    #[schema(value_type = String, format = DateTime)]
    pub source_time: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub refreshed_at: Timestamp,
    /// No branch of this version can be read or forked below it.
    #[schema(value_type = String)]
    pub masking_lsn: Lsn,
    pub refresh_interval_seconds: Option<u64>,
    /// Why the latest refresh failed.
    pub refresh_error: Option<String>,
    /// Only in the response to a creation or a refresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub report: Option<MaskingReport>,
}

/// The query of `GET /v1/databases/{database}/template-rules`, which returns [`TemplateRules`].
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TemplateRulesQuery {
    /// The branch whose columns are listed. Defaults to the template's source, or else the branch that has `writes`.
    pub source: Option<String>,
    /// The template whose rules are filled in.
    pub template: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TemplateRules {
    pub rules_file: String,
}
