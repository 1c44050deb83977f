//! The errors of the gRPC protocol that precede a service, each marked as a refusal.

use epochkv_client::{Refusal, proto};
use tonic::body::Body;
use tonic::codegen::http::{self, HeaderMap, HeaderValue, StatusCode};
use tonic::{Code, Status};

/// The start of prost's message for bytes that are no valid request.
const DECODING_ERROR_PREFIX: &str = "failed to decode Protobuf message";

/// Returns the response to a call whose content type or compression the node does not support.
pub fn reject_call(headers: &HeaderMap) -> Option<http::Response<Body>> {
    let content_type =
        headers.get(http::header::CONTENT_TYPE).map_or(&[][..], HeaderValue::as_bytes);
    let media_type = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
    if !matches!(media_type, b"application/grpc" | b"application/grpc+proto") {
        let message =
            format!("content-type \"{}\" is not application/grpc", content_type.escape_ascii());
        let mut response = Status::from(Refusal::invalid(message)).into_http();
        // Another kind of HTTP client would take status 200 for a success.
        *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
        return Some(response);
    }
    let encoding = headers.get("grpc-encoding").filter(|&encoding| encoding != "identity")?;
    let mut response =
        Status::unimplemented(format!("the node does not accept grpc-encoding {encoding:?}"))
            .into_http();
    response.headers_mut().insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
    mark_unreached_call(response.headers_mut());
    Some(response)
}

/// Marks a call with an unknown method, compression or malformed request as having had no effect. The status code stays.
pub fn mark_unreached_call(headers: &mut HeaderMap) {
    let is_unreached = |status: Status| match status.code() {
        Code::Unimplemented => true,
        Code::Internal => status.message().starts_with(DECODING_ERROR_PREFIX),
        _ => false,
    };
    if Status::from_header_map(headers).is_some_and(is_unreached) {
        let reason = HeaderValue::from_static(proto::RefusalReason::Invalid.as_str_name());
        headers.insert(proto::REFUSAL_METADATA_KEY, reason);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_grpc_content_types_pass() {
        let find_status = |content_type| {
            let entry = (http::header::CONTENT_TYPE, HeaderValue::from_static(content_type));
            reject_call(&HeaderMap::from_iter([entry])).map(|response| response.status().as_u16())
        };
        let accepted = ["application/grpc", "application/grpc+proto", "application/grpc;a=b"];
        assert_eq!(accepted.map(find_status), [None; 3]);
        let refused = ["text/plain", "application/grpc-web", "application/grpc+json"];
        assert_eq!(refused.map(find_status), [Some(415); 3]);
    }
}
