//! Chooses between the configuration's static key and the client library's credential chain.

use branchline_types::{Error, Result};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};

use crate::ObjectStoreConfig;

/// Each is read from the environment variable with its name in upper case. The library's other variables are ignored:
/// they could redirect one node's requests, or disable its verification of certificates.
const CREDENTIAL_KEYS: [Key; 12] = [
    Key::AccessKeyId,
    Key::SecretAccessKey,
    Key::Token,
    Key::WebIdentityTokenFile,
    Key::RoleArn,
    Key::RoleSessionName,
    Key::StsEndpoint,
    Key::ContainerCredentialsRelativeUri,
    Key::ContainerCredentialsFullUri,
    Key::ContainerAuthorizationTokenFile,
    Key::MetadataEndpoint,
    Key::ImdsV1Fallback,
];
/// The keys that select each provider ahead of the instance metadata service.
const PROVIDER_KEYS: [&[Key]; 4] = [
    &[Key::AccessKeyId],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
];

/// Returns the value of an environment variable.
pub(crate) type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

pub(crate) fn read_process_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub(crate) fn add_credentials(
    mut builder: AmazonS3Builder,
    config: &ObjectStoreConfig,
    environment: Environment,
) -> Result<AmazonS3Builder> {
    match (&config.access_key_id, &config.secret_access_key) {
        (Some(id), Some(secret)) => {
            return Ok(builder.with_access_key_id(id).with_secret_access_key(secret.expose_value()));
        }
        (None, None) => {}
        _ => {
            return Err(Error::invalid_input(
                "object_store needs both access_key_id and secret_access_key, or neither",
            ));
        }
    }
    for key in CREDENTIAL_KEYS {
        if let Some(value) = environment(&key.as_ref().to_uppercase()) {
            builder = builder.with_config(key, value);
        }
    }
    let has_provider = PROVIDER_KEYS.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some()));
    if !has_provider && environment("AWS_EC2_METADATA_DISABLED").is_some_and(|value| value.eq_ignore_ascii_case("true"))
    {
        return Err(Error::invalid_input(
            "the object store has no credentials: set object_store.access_key_id and secret_access_key, or the variables \
             of a credential provider, or unset AWS_EC2_METADATA_DISABLED",
        ));
    }
    Ok(builder)
}
