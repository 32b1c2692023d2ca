//! Finds references to files and headings that do not exist.
//!
//! In a Markdown file these are its links and images. In any other file they are the paths of pages under `docs/` and
//! `journal/`, as comments and error messages name them. The journal describes the past, so its links to source code
//! are allowed to go stale.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use ignore::WalkBuilder;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex::Regex;

/// Every broken reference under `root` that Git does not ignore, as `file:line: target`.
pub fn broken_references(root: &Path) -> Result<Vec<String>> {
    let page_path = Regex::new(r"(?:^|[^\w/.-])(?:\.\./)*((?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?)")?;
    let source_code = Regex::new(r"^(\.\./)+(crates|testing|scripts)/")?;
    let mut files = WalkBuilder::new(root);
    files.hidden(false).parents(false).require_git(false).filter_entry(|entry| entry.file_name() != ".git");

    let mut broken = Vec::new();
    for entry in files.sort_by_file_name(Ord::cmp).build() {
        let path = entry?.into_path();
        if !path.is_file() {
            continue;
        }
        let name = path.strip_prefix(root)?;
        let bytes = fs::read(&path)?;
        let text = String::from_utf8_lossy(&bytes);
        let (base, mut references) = if is_markdown(&path) {
            (path.parent().context("a file has a folder")?, links(&text))
        } else {
            let pages = page_path.captures_iter(&text).filter_map(|found| found.get(1));
            (root, pages.map(|page| (page.start(), page.as_str().to_owned())).collect())
        };
        if name.starts_with("journal") {
            references.retain(|(_, target)| !source_code.is_match(target));
        }
        for (offset, target) in references {
            let (file, anchor) = target.split_once('#').unwrap_or((&target, ""));
            let file = if file.is_empty() { path.clone() } else { base.join(file) };
            if !exists(&file, anchor)? {
                let line = text[..offset].matches('\n').count() + 1;
                broken.push(format!("{}:{line}: {target}", name.display()));
            }
        }
    }
    Ok(broken)
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

fn exists(file: &Path, anchor: &str) -> Result<bool> {
    if anchor.is_empty() || !is_markdown(file) || !file.exists() {
        return Ok(file.exists());
    }
    Ok(anchors(&fs::read_to_string(file)?).iter().any(|known| known == anchor))
}

/// The offset and target of each link or image that stays within the repository.
fn links(markdown: &str) -> Vec<(usize, String)> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
        .into_offset_iter()
        .filter_map(|(event, range)| match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. })
                if !dest_url.contains(':') =>
            {
                Some((range.start, dest_url.into_string()))
            }
            _ => None,
        })
        .collect()
}

/// The anchors that GitHub gives to the headings. A repeated heading gets `-1`, `-2` and so on.
fn anchors(markdown: &str) -> Vec<String> {
    let mut anchors = Vec::new();
    let mut heading = String::new();
    for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut slug = heading.to_lowercase().replace(' ', "-");
                slug.retain(|c| c.is_alphanumeric() || c == '-' || c == '_');
                let mut choices = (0..).map(|n| if n == 0 { slug.clone() } else { format!("{slug}-{n}") });
                anchors.extend(choices.find(|choice| !anchors.contains(choice)));
            }
            _ => {}
        }
    }
    anchors
}
