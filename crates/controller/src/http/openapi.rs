//! Completes the OpenAPI document with what all routes have in common, so that no handler can omit it.

use serde_json::{Value, json};
use utoipa::OpenApi;

use super::access::get_required_scope;
use crate::api::{ErrorBody, IDEMPOTENCY_KEY_HEADER, WRITES_BRANCH};

#[derive(OpenApi)]
#[openapi(
    info(title = "Branchline", description = "The API of a cluster's controllers"),
    components(schemas(ErrorBody))
)]
pub struct ApiDocument;

pub fn complete_document(document: &utoipa::openapi::OpenApi) -> Value {
    let mut document = json!(document);
    document["components"]["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    document["security"] = json!([{"token": []}]);
    for (path, operations) in document["paths"].as_object_mut().into_iter().flatten() {
        for (method, operation) in operations.as_object_mut().into_iter().flatten() {
            complete_operation(&method.to_uppercase(), path, operation);
        }
    }
    document
}

fn build_path_parameter(name: &str) -> Value {
    let mut parameter = json!({"name": name, "in": "path", "required": true, "schema": {"type": "string"}});
    if name == "branch" {
        parameter["description"] =
            format!("A name, or `{WRITES_BRANCH}` for the branch of the endpoint `writes`").into();
    }
    parameter
}

fn complete_operation(method: &str, path: &str, operation: &mut Value) {
    let path_names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
    let mut parameters: Vec<_> = path_names.map(build_path_parameter).collect();
    let declared = operation["parameters"].as_array().into_iter().flatten();
    let is_in_path =
        |parameter: &Value| path.contains(&format!("{{{}}}", parameter["name"].as_str().unwrap_or_default()));
    parameters.extend(declared.filter(|parameter| parameter["in"] != "path" || !is_in_path(parameter)).cloned());
    if method != "GET" {
        parameters.push(json!({
            "name": IDEMPOTENCY_KEY_HEADER,
            "in": "header",
            "description": "A request that repeats the key of an earlier one within 24 hours continues it, and never acts twice",
            "schema": {"type": "string"},
        }));
    }
    operation["parameters"] = parameters.into();
    let description = operation["description"].as_str().unwrap_or_default();
    let scope = get_required_scope(method, path);
    operation["description"] = format!("{description}\n\nIt needs the scope `{scope}`.").trim_start().into();
    for response in operation["responses"].as_object_mut().into_iter().flat_map(|responses| responses.values_mut()) {
        response["description"] = "Success".into();
    }
    operation["responses"]["default"] = json!({
        "description": "Failure: 400 for invalid input, 401, 404, 409 for a refusal, 500, or 503 if a retry can succeed",
        "content": {"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}},
    });
}
