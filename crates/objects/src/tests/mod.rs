//! The client against mock servers. No test reads the process's `AWS_` variables, or leaves a credential provider at
//! its default address. The ECS provider has a fixed address, so it is not tested.

mod mock;

use std::collections::BTreeMap;

use branchline_types::ErrorKind;
use object_store::ObjectStoreExt;

use self::mock::{MockServer, format_response};
use super::*;

fn build_config(server: &MockServer) -> ObjectStoreConfig {
    ObjectStoreConfig {
        endpoints: vec![server.url.clone()],
        bucket: "bucket".to_owned(),
        region: "us-east-1".to_owned(),
        virtual_hosted_style: false,
        access_key_id: Some("configured".to_owned()),
        secret_access_key: Some(Secret::new("secret")),
        ca_file: None,
        kms_key_id: None,
        allow_plaintext: false,
        added_latency: LatencyProfile::None,
    }
}

fn open_with_key(config: &ObjectStoreConfig) -> (Arc<dyn ObjectStore>, Registry) {
    assert!(config.access_key_id.is_some());
    let mut metrics = Registry::default();
    (
        open_in_environment(config, &mut metrics, &|name| panic!("{name} was read")).unwrap().get_unverified_store(),
        metrics,
    )
}

fn read_counter(metrics: &Registry, name: &str) -> u64 {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, metrics).unwrap();
    text.lines().find_map(|line| line.strip_prefix(&format!("object_store_{name}_total "))).unwrap().parse().unwrap()
}

async fn read_object(store: &dyn ObjectStore) -> object_store::Result<Vec<u8>> {
    Ok(store.get(&"object".into()).await?.bytes().await?.into())
}

#[tokio::test]
async fn read_is_hedged_when_its_response_is_missing_or_incomplete() {
    let handlers: [mock::Handler; 2] = [
        |index, _| if index == 0 { String::new() } else { format_response(200, "contents") },
        |index, _| format_response(200, "contents").replace("contents", if index == 0 { "con" } else { "contents" }),
    ];
    for handler in handlers {
        let (store, metrics) = open_with_key(&build_config(&MockServer::start("http", handler).await));
        let start_time = std::time::Instant::now();
        assert_eq!(read_object(&store).await.unwrap(), b"contents");
        println!("the read took {:?}", start_time.elapsed());
        assert!(read_counter(&metrics, "hedged_requests") > 0);
        assert_eq!(read_counter(&metrics, "failures"), 0, "the read waited for a timeout");
    }
}

#[tokio::test]
async fn object_is_damaged_only_if_it_always_fails_while_its_neighbor_never_does() {
    fn answer_read(head: &str, is_failure: bool) -> String {
        let listing = "<ListBucketResult><Contents><Key>databases/1/good.layer</Key><Size>4</Size>\
            <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
        match () {
            () if head.contains("list-type") => format_response(200, listing),
            () if is_failure => format_response(503, ""),
            () => format_response(206, "good").replace("etag", "content-range: bytes 0-3/4\r\netag"),
        }
    }
    let handlers: [(mock::Handler, _); 3] = [
        (|_, head| answer_read(head, head.contains("bad.layer")), ErrorKind::Corruption),
        (|index, head| answer_read(head, head.contains("bad.layer") || index % 7 == 0), ErrorKind::Unavailable),
        (|_, head| answer_read(head, true), ErrorKind::Unavailable),
    ];
    let reads = handlers.map(async |(handler, expected_kind)| {
        let (store, _) = open_with_key(&build_config(&MockServer::start("http", handler).await));
        let result =
            crate::read_object(&store, &"databases/1/bad.layer".into(), Some(0..4), ReadPriority::Foreground).await;
        assert_eq!(result.unwrap_err().kind, expected_kind);
    });
    futures::future::join_all(reads).await;
}

#[tokio::test]
async fn unanswered_small_uploads_are_bounded_and_delay_no_other_database() {
    let answer_upload =
        |_, head: &str| if head.contains("databases/1/") { String::new() } else { format_response(200, "") };
    let server = MockServer::start("http", answer_upload).await;
    let (store, _) = open_with_key(&build_config(&server));
    let upload_object = async |path: String| store.put(&path.into(), "".into()).await.unwrap();
    let hung_uploads = futures::future::join_all((0..100).map(|index| upload_object(format!("databases/1/{index}"))));
    let other_upload = async {
        while server.list_requests().len() < 32 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        upload_object("databases/2/manifest".to_owned()).await
    };
    tokio::select! {
        _ = hung_uploads => unreachable!("the server answers none of them"),
        _ = other_upload => assert!(server.list_requests().len() < 50, "{} uploads", server.list_requests().len()),
    }
}

#[tokio::test]
async fn unanswered_write_times_out_and_is_repeated() {
    let server =
        MockServer::start("http", |index, _| if index == 0 { String::new() } else { format_response(200, "") }).await;
    let (store, metrics) = open_with_key(&build_config(&server));
    store.put(&"object".into(), "".into()).await.unwrap();
    assert_eq!((read_counter(&metrics, "failures"), read_counter(&metrics, "hedged_requests")), (1, 0));
}

#[tokio::test]
async fn denied_and_throttled_requests_are_failures_but_absent_objects_are_not() {
    let server = MockServer::start("http", |index, _| format_response([429, 403, 404][index.min(2)], "")).await;
    let (store, metrics) = open_with_key(&build_config(&server));
    let error = store.put(&"object".into(), "".into()).await.unwrap_err();
    assert!(matches!(error, object_store::Error::PermissionDenied { .. }), "{error}");
    assert!(matches!(read_object(&store).await, Err(object_store::Error::NotFound { .. })));
    assert_eq!(read_counter(&metrics, "failures"), 2);
}

#[tokio::test]
async fn probe_fails_if_any_endpoint_refuses_it() {
    let healthy =
        MockServer::start("http", |_, head| format_response(if head.starts_with("PUT") { 200 } else { 404 }, "")).await;
    let refusing = MockServer::start("http", |_, _| format_response(403, "")).await;
    for servers in [[&healthy, &refusing], [&refusing, &healthy]] {
        let endpoints = servers.map(|server| server.url.clone()).into();
        let (store, _) = open_with_key(&ObjectStoreConfig { endpoints, ..build_config(&healthy) });
        let path = build_probe_path(&"node-1".into());
        for error in [store.put(&path, "".into()).await.unwrap_err(), store.head(&path).await.unwrap_err()] {
            assert!(matches!(error, object_store::Error::PermissionDenied { .. }), "{error}");
        }
    }
}

#[tokio::test]
async fn virtual_hosted_style_omits_the_bucket_from_paths() {
    for (virtual_hosted_style, expected) in
        [(false, ["PUT /bucket ", "GET /bucket/object "]), (true, ["PUT / ", "GET /object "])]
    {
        let server = MockServer::start("http", |_, _| format_response(200, "")).await;
        let config = ObjectStoreConfig { virtual_hosted_style, ..build_config(&server) };
        create_bucket(&config).await.unwrap();
        read_object(&open_with_key(&config).0).await.unwrap();
        let requests = server.list_requests();
        assert!(requests[0].starts_with(expected[0]) && requests[1].starts_with(expected[1]), "{requests:?}");
    }
}

#[tokio::test]
async fn only_uploads_name_the_kms_key() {
    let server = MockServer::start("http", |_, _| format_response(200, "")).await;
    let (store, _) =
        open_with_key(&ObjectStoreConfig { kms_key_id: Some("alias/shop".into()), ..build_config(&server) });
    store.put(&"object".into(), "".into()).await.unwrap();
    read_object(&store).await.unwrap();
    let requests = server.list_requests();
    assert!(requests[0].contains("x-amz-server-side-encryption-aws-kms-key-id: alias/shop"), "{requests:?}");
    // Amazon refuses a read that has these headers.
    assert!(!requests.last().unwrap().contains("x-amz-server-side-encryption"), "{requests:?}");
}

/// Answers as STS, a container's agent or an instance metadata service, with a key that is named after the provider.
fn issue_credentials(_index: usize, request: &str) -> String {
    let format_json = |id| {
        format!(r#"{{"AccessKeyId":"{id}","SecretAccessKey":"s","Token":"t","Expiration":"2999-01-01T00:00:00Z"}}"#)
    };
    let body = match request.split([' ', '?']).nth(1).unwrap() {
        "/sts" => "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
            <AccessKeyId>web-identity</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>\
            <Expiration>2999-01-01T00:00:00Z</Expiration>\
            </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
            .to_owned(),
        "/container" => format_json("container"),
        "/latest/meta-data/iam/security-credentials/role" => format_json("instance"),
        _ => "role".to_owned(),
    };
    format_response(200, &body)
}

#[tokio::test]
async fn credential_chain_uses_the_first_configured_provider() {
    let provider = MockServer::start("https", issue_credentials).await;
    let server = MockServer::start("http", |_, _| format_response(200, "")).await;
    let directory = tempfile::tempdir().unwrap();
    let [ca_file, token_file] = ["ca.crt", "token"].map(|name| directory.path().join(name));
    std::fs::write(&ca_file, &provider.certificate).unwrap();
    std::fs::write(&token_file, "token").unwrap();
    let mut variables = BTreeMap::from([
        ("AWS_ENDPOINT_URL_STS", format!("{}/sts", provider.url)),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("{}/container", provider.url)),
        ("AWS_METADATA_ENDPOINT", provider.url.clone()),
        ("AWS_EC2_METADATA_DISABLED", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "environment".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "s".to_owned()),
        ("AWS_SESSION_TOKEN", "t".to_owned()),
        ("AWS_ROLE_ARN", "role".to_owned()),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", token_file.display().to_string()),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.display().to_string()),
    ]);
    let config = ObjectStoreConfig {
        access_key_id: None,
        secret_access_key: None,
        ca_file: Some(ca_file),
        ..build_config(&server)
    };
    let open_store = |config: &ObjectStoreConfig, variables: &BTreeMap<&str, String>| {
        let environment = |name: &str| variables.get(name).cloned();
        // Before any request, check that no provider has its default address.
        let builder = configure_client(config, &server.url, &environment)?;
        for key in ["endpoint_url_sts", "container_credentials_full_uri", "metadata_endpoint"] {
            assert!(
                builder.get_config_value(&key.parse().unwrap()).is_some_and(|url| url.starts_with(&provider.url)),
                "{key}"
            );
        }
        open_in_environment(config, &mut Registry::default(), &environment).map(|bucket| bucket.get_unverified_store())
    };
    assert!(open_store(&ObjectStoreConfig { access_key_id: Some("id".into()), ..config.clone() }, &variables).is_err());
    for (removed_names, expected_id) in [
        (&[][..], Some("environment")),
        (&["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"], Some("web-identity")),
        (&["AWS_ROLE_ARN"], Some("container")),
        (&["AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"], None),
        (&["AWS_EC2_METADATA_DISABLED"], Some("instance")),
    ] {
        variables.retain(|name, _| !removed_names.contains(name));
        let Some(id) = expected_id else {
            assert!(open_store(&config, &variables).unwrap_err().message.contains("no credentials"));
            continue;
        };
        open_store(&config, &variables).unwrap().put(&"object".into(), "".into()).await.unwrap();
        let request = server.list_requests().pop().unwrap();
        assert!(
            request.contains(&format!("Credential={id}/")) && request.contains("x-amz-security-token: t"),
            "{request}"
        );
    }
}

#[test]
fn bucket_creation_names_every_region_but_the_default() {
    assert_eq!(format_bucket_configuration("us-east-1"), "");
    assert!(format_bucket_configuration("eu-west-1").contains("<LocationConstraint>eu-west-1</LocationConstraint>"));
}
