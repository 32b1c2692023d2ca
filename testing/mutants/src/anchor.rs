//! Finds a snippet of Rust in a set of files, however either is formatted.
//!
//! An anchor is compared token by token, without whitespace, comments and trailing commas. `«` and `»` mark the part to
//! replace, and the rest only says where that is. Without them, the whole anchor is replaced.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail};

/// A word, a string literal or one character of punctuation.
pub struct Token<'a> {
    text: &'a str,
    start: usize,
}

pub fn tokenize(source: &str) -> Vec<Token<'_>> {
    let is_word = |c: char| c.is_alphanumeric() || c == '_';
    let (mut tokens, mut start) = (Vec::<Token>::new(), 0);
    while let Some(first) = source[start..].chars().next() {
        let rest = &source[start..];
        let length = match first {
            '/' if rest.starts_with("//") => rest.find('\n').unwrap_or(rest.len()),
            '\'' if rest.starts_with("'\"'") => 3,
            '"' => string_length(rest),
            _ if is_word(first) => rest.find(|c| !is_word(c)).unwrap_or(rest.len()),
            _ => first.len_utf8(),
        };
        if matches!(first, ')' | ']' | '}') {
            tokens.pop_if(|last| last.text == ",");
        }
        if !first.is_whitespace() && !rest.starts_with("//") {
            tokens.push(Token { text: &rest[..length], start });
        }
        start += length;
    }
    tokens
}

fn string_length(text: &str) -> usize {
    let mut is_escaped = false;
    let is_end = |c| {
        let ends = c == '"' && !is_escaped;
        is_escaped = c == '\\' && !is_escaped;
        ends
    };
    text[1..].find(is_end).map_or(text.len(), |at| at + 2)
}

/// Returns the file and the bytes that `anchor` marks. It must match exactly once in `preferred`, or else in all of the files.
/// So an anchor follows code that moves.
pub fn locate<'a>(
    anchor: &str,
    files: &[(&'a Path, Vec<Token>)],
    preferred: Option<&Path>,
) -> Result<(&'a Path, Range<usize>)> {
    let mut wanted = Vec::from_iter(tokenize(anchor).iter().map(|token| token.text));
    let mut take_marker =
        |marker| wanted.iter().position(|text| *text == marker).inspect(|&at| _ = wanted.remove(at));
    let marked = match (take_marker("«"), take_marker("»")) {
        (None, None) => 0..wanted.len(),
        (Some(from), Some(to)) if from <= to => from..to,
        _ => bail!("has unbalanced markers"),
    };
    if wanted.is_empty() {
        bail!("is empty");
    }
    let is_match = |window: &&[Token]| window.iter().map(|token| token.text).eq(wanted.iter().copied());
    let matches_in = |only: Option<&Path>| {
        let files = files.iter().filter(|(path, _)| only.is_none_or(|only| only == *path));
        Vec::from_iter(files.flat_map(|(path, tokens)| {
            tokens.windows(wanted.len()).filter(is_match).map(|found| (*path, found))
        }))
    };
    let near = preferred.map(|file| matches_in(Some(file))).filter(|matches| !matches.is_empty());
    let (path, found) = match near.unwrap_or_else(|| matches_in(None))[..] {
        [] => bail!("is not there"),
        [found] => found,
        ref several => bail!("is there {} times, first in {}", several.len(), several[0].0.display()),
    };
    let end_of = |token: &Token| token.start + token.text.len();
    let end = found[..marked.end].last().map_or(found[0].start, end_of);
    Ok((path, found[marked].first().map_or(end, |token| token.start)..end))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = "// if a < b\nif aa < b && f(\n    a,\n    \"// \\\" a < b\",\n) && a < b { g(); }";

    fn range(anchor: &str) -> Result<Range<usize>> {
        Ok(locate(anchor, &[("a.rs".as_ref(), tokenize(SOURCE))], None)?.1)
    }

    fn marked(anchor: &str) -> Result<&'static str, String> {
        range(anchor).map(|range| &SOURCE[range]).map_err(|error| error.to_string())
    }

    #[test]
    fn layout_comments_strings_and_longer_words_do_not_match() {
        assert_eq!(marked("a<b"), Ok("a < b"));
        assert_eq!(marked("f(«a», \"// \\\" a < b\")"), Ok("a"));
    }

    #[test]
    fn empty_markers_give_a_place_to_insert() -> Result<()> {
        let at = |anchor| range(anchor).map(|range| (range.len(), &SOURCE[range.end..]));
        assert_eq!(at("«» g()")?, (0, "g(); }"));
        assert_eq!(at("g(); «»")?, (0, " }"));
        Ok(())
    }

    #[test]
    fn a_missing_or_ambiguous_anchor_is_an_error() {
        assert_eq!(marked("a > b"), Err("is not there".into()));
        assert_eq!(marked("< b"), Err("is there 2 times, first in a.rs".into()));
        assert_eq!(marked("«a < b"), Err("has unbalanced markers".into()));
    }

    #[test]
    fn a_file_only_chooses_among_matches() {
        let files =
            [("a.rs", "f(); g();"), ("b.rs", "g(); h();")].map(|(path, it)| (Path::new(path), tokenize(it)));
        let file = |anchor, preferred: Option<&str>| {
            locate(anchor, &files, preferred.map(Path::new)).ok()?.0.to_str()
        };
        assert_eq!(
            [file("h()", None), file("h()", Some("a.rs")), file("g()", Some("b.rs"))],
            [Some("b.rs"); 3]
        );
        assert_eq!([file("g()", None), file("g()", Some("gone.rs"))], [None; 2]);
    }
}
