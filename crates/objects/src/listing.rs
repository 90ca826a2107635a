//! Checks listings. S3 can send an error with status 200, which `object_store` would parse as an empty last page.

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};

const CLOSING_TAG: &[u8] = b"</ListBucketResult>";

#[derive(Debug)]
pub(crate) struct ListingCheck(pub HttpClient);

#[async_trait]
impl HttpService for ListingCheck {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        if !body.trim_ascii_end().ends_with(CLOSING_TAG) {
            let start = String::from_utf8_lossy(&body[..body.len().min(200)]);
            let error = std::io::Error::other(format!("the response to a listing is no ListBucketResult: {start}"));
            // `object_store` retries this kind.
            return Err(HttpError::new(HttpErrorKind::Interrupted, error));
        }
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}
