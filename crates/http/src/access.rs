//! Checks the token of a request.

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochkv_frontend::FrontendContext;
use epochkv_platform::{AccessError, Authenticator, Role};

/// The token of a request, if it has one.
#[derive(Clone)]
pub struct BearerToken(pub Option<String>);

impl BearerToken {
    /// Returns the token of the `Authorization` header.
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        Self(header.and_then(parse_authorization))
    }

    /// Returns whether the token is valid, and counts no failure.
    pub fn has_role(&self, authenticator: &Authenticator) -> bool {
        authenticator.find_grant(self.0.as_deref().map(str::as_bytes)).is_ok()
    }

    /// Checks that the token has at least the read role, and no prefixes: metrics and views name any key.
    pub fn authorize_read(&self, authenticator: &Authenticator) -> Result<(), AccessError> {
        authenticator.authorize(self.0.as_deref().map(str::as_bytes), Role::Read)
    }
}

/// Passes on a request that has the read role, with its [`BearerToken`] as an extension.
pub async fn require_read_role(
    State(context): State<FrontendContext>,
    mut request: Request,
    next: Next,
) -> Response {
    let token = BearerToken::from_headers(request.headers());
    if let Err(error) = token.authorize_read(&context.authenticator) {
        if let AccessError::OutsidePrefixes(_) = error {
            return (StatusCode::FORBIDDEN, format!("{error}\n")).into_response();
        }
        // `Basic` makes a browser show its own prompt, which cannot say that a token was wrong. The dashboard has a form.
        let is_dashboard = request.headers().contains_key("x-requested-with");
        let scheme = if is_dashboard { "Bearer" } else { r#"Basic realm="epochkv""# };
        let challenge = [(WWW_AUTHENTICATE, scheme)];
        let message = format!("{error}: send it as a bearer token, or as any user's password\n");
        return (StatusCode::UNAUTHORIZED, challenge, message).into_response();
    }
    request.extensions_mut().insert(token);
    next.run(request).await
}

/// Returns the token of the `Bearer` scheme, or the password of the `Basic` scheme.
fn parse_authorization(header: &str) -> Option<String> {
    let (scheme, credentials) = header.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        Some(credentials.trim().to_owned())
    } else if scheme.eq_ignore_ascii_case("basic") {
        let decoded = String::from_utf8(BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?;
        Some(decoded.split_once(':')?.1.to_owned())
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_bearer_and_basic_schemes() {
        let basic = format!("basic {}", BASE64_STANDARD.encode("user:a:b"));
        assert_eq!(parse_authorization(&basic).as_deref(), Some("a:b"));
        assert_eq!(parse_authorization("Bearer abc").as_deref(), Some("abc"));
        for header in ["abc", "Digest abc", "Basic !", "Basic YWJj"] {
            assert_eq!(parse_authorization(header), None, "{header}");
        }
    }
}
