//! The page at `/`. It is built into the binary, and the browser is told to load nothing from anywhere else.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;
use axum::{Extension, Json, Router};

use crate::monitoring::Observer;
use crate::monitoring::overview::{self, Overview};

const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("page.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/dashboard.js", "text/javascript; charset=utf-8", include_str!("page.js")),
];

pub(super) fn routes() -> Router<Arc<Observer>> {
    let data = Router::new().route("/overview", get(look));
    FILES.into_iter().fold(data, |router, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get(async move || (headers, text)))
    })
}

async fn look(
    State(node): State<Arc<Observer>>,
    Extension(overview): Extension<Arc<Overview>>,
) -> Json<serde_json::Value> {
    Json(overview::look(&node, &overview).await)
}
