//! The dashboard's files, built into the binary.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use epochkv_frontend::FrontendContext;

macro_rules! include_asset {
    ($name:literal) => {
        include_str!(concat!("../dashboard/src/", $name))
    };
}

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, content type and content of each file.
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_asset!("index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_asset!("dashboard.css")),
    ("/icon.svg", "image/svg+xml", include_asset!("icon.svg")),
    ("/api.js", JAVASCRIPT, include_asset!("api.js")),
    ("/elements.js", JAVASCRIPT, include_asset!("elements.js")),
    ("/health.js", JAVASCRIPT, include_asset!("health.js")),
    ("/main.js", JAVASCRIPT, include_asset!("main.js")),
    ("/ranges.js", JAVASCRIPT, include_asset!("ranges.js")),
    ("/regions.js", JAVASCRIPT, include_asset!("regions.js")),
    ("/switches.js", JAVASCRIPT, include_asset!("switches.js")),
];

/// Returns a router with a route for each file.
pub fn create_router() -> Router<FrontendContext> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, content_type)], content)))
    })
}
