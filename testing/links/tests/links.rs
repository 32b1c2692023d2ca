//! The repository's references lead somewhere, and the checker notices those that do not.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use skein_links::broken_references;

#[test]
fn the_repository_has_no_broken_reference() -> Result<()> {
    let broken = broken_references(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))?;
    assert!(broken.is_empty(), "these lead nowhere:\n{}", broken.join("\n"));
    Ok(())
}

#[test]
fn exactly_the_missing_files_and_headings_are_found() -> Result<()> {
    // `@` stands for `docs/`, so that the test above does not take these examples for references.
    let expand = |text: &str| text.replace('@', "docs/");
    let root = tempfile::tempdir()?;
    for (name, text) in [
        (".gitignore", "/target"),
        (".ci/run", "# See @gone.md."),
        (
            "@page.md",
            "# `ONCE token`, again\n# Twice\n# Twice\n[a](#twice-1) [b](#twice-2)\n```\n# Code\n[c](no)\n```",
        ),
        (
            "index.md",
            "[a](@page.md#once-token-again) [b](https://example.com)\n![c](gone.png) [d](@page.md#code)",
        ),
        ("journal/README.md", "[a](../crates/gone.rs) [b](gone.md)"),
        ("main.rs", "// @page.md#twice, https://example.com/@other.md\n// ../@page.md#gone"),
        ("target/built.md", "[a](gone.md)"),
    ] {
        let path = root.path().join(expand(name));
        fs::create_dir_all(path.parent().context("a file has a folder")?)?;
        fs::write(path, expand(text))?;
    }
    let expected = [
        ".ci/run:1: @gone.md",
        "@page.md:4: #twice-2",
        "index.md:2: gone.png",
        "index.md:2: @page.md#code",
        "journal/README.md:1: gone.md",
        "main.rs:2: @page.md#gone",
    ];
    assert_eq!(broken_references(root.path())?, expected.map(expand));
    Ok(())
}
