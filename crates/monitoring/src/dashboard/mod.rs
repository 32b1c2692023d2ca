//! The dashboard: one page that polls `/overview`. It is built into the binary.

/// Each file's path, content type and text.
pub const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("page.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/dashboard.js", "text/javascript; charset=utf-8", include_str!("page.js")),
];
