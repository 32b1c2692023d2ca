//! Reads the lists that `skein init` and `skein heal` take, as shells, editors and spreadsheets save them.

use crate::Error;

/// A row with only these words names the columns. Excel's line `sep=;` counts as one.
const HEADINGS: &str = "host hosts hostname server servers machine address ip name node nodes folder founder id spare spares port sep=";
const ZONE_HEADINGS: &str = "zone zones availability az rack";

fn is_among(word: &str, headings: &str) -> bool {
    headings.split(' ').any(|heading| heading.eq_ignore_ascii_case(word))
}

/// A line that is not blank.
pub(super) struct Row {
    pub line: usize,
    pub words: Vec<String>,
}

impl Row {
    fn new(line: usize, text: &str) -> Self {
        // Files that were joined have a byte order mark in the middle.
        let is_gap = |c: char| c.is_whitespace() || ",;|\"'\u{feff}\u{200b}".contains(c);
        let text = text.split_once('#').map_or(text, |(text, _comment)| text);
        Self { line, words: text.split(is_gap).filter(|word| !word.is_empty()).map(str::to_owned).collect() }
    }

    /// The error for a mistake in this row.
    pub fn mistake(&self, advice: impl Into<String>) -> Error {
        let text = self.words.join(" ").chars().take(120).flat_map(char::escape_debug).collect();
        Error::Line { line: self.line, text, advice: advice.into() }
    }

    fn parts(&self) -> impl Iterator<Item = &str> {
        self.words.iter().flat_map(|word| word.split('_'))
    }

    fn is_heading(&self) -> bool {
        self.parts().all(|part| is_among(part, HEADINGS) || is_among(part, ZONE_HEADINGS))
    }
}

/// Splits a file into rows of words, and leaves out blank lines, a heading, and whatever follows a `#`. No word of these
/// lists can hold a space, a comma, a semicolon or a quote, so each of those ends one.
pub(super) fn rows(file: &[u8]) -> Result<Vec<Row>, Error> {
    let text = encoding_rs::UTF_8.decode(file).0.replace("\r\n", "\n");
    let rows = (1..).zip(text.split(['\n', '\r'])).map(|(line, text)| Row::new(line, text));
    let (headings, mut rows): (Vec<_>, Vec<_>) =
        rows.filter(|row| !row.words.is_empty()).partition(Row::is_heading);
    // What is above a heading may be a title, or a list that this one was appended to.
    if let Some(heading) =
        headings.first().filter(|heading| rows.first().is_some_and(|row| row.line < heading.line))
    {
        return Err(
            heading.mistake("a heading must come first; put a `#` before it, or before any title above it")
        );
    }
    if headings.last().and_then(|row| row.parts().next()).is_some_and(|first| is_among(first, ZONE_HEADINGS))
    {
        rows.iter_mut().for_each(|row| row.words.rotate_left(1));
    }
    Ok(rows)
}

/// The cells under the headings for the host, the port and the zone, in that order, if the file is a table that has the first and another.
/// Other columns are left out, and so is a title.
pub(super) fn table(file: &[u8]) -> Option<Vec<Row>> {
    let text = encoding_rs::UTF_8.decode(file).0.replace("\r\n", "\n").replace('\r', "\n");
    b",;\t".iter().find_map(|&delimiter| {
        let mut reader = csv::ReaderBuilder::new();
        reader.delimiter(delimiter).has_headers(false).flexible(true).comment(Some(b'#'));
        let mut records = reader.from_reader(text.as_bytes()).into_records().flatten();
        let heading =
            records.find(|record| record.iter().filter(|cell| !cell.trim().is_empty()).count() > 1)?;
        let column =
            |names| heading.iter().position(|cell| cell.split([' ', '_']).any(|word| is_among(word, names)));
        let host =
            column("host hosts hostname address ip").or(column("spare spares server servers machine"))?;
        let columns =
            Vec::from_iter([Some(host), column("port"), column(ZONE_HEADINGS)].into_iter().flatten());
        let rows = records.filter(|record| *record != heading).map(|record| {
            let cells = Vec::from_iter(columns.iter().filter_map(|&at| record.get(at)));
            Row::new(record.position().map_or(0, |at| at.line() as usize), &cells.join(" "))
        });
        (columns.len() > 1).then(|| rows.filter(|row| !row.words.is_empty()).collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        let utf16 = |bytes: fn(u16) -> [u8; 2]| {
            Vec::from_iter("\u{feff}db1 east\r\ndb2 west\r\n".encode_utf16().flat_map(bytes))
        };
        let texts = [
            "db1 east\ndb2 west",
            "\u{feff}db1 east\r\n\r\n\u{feff}db2 west\r\n",
            "db1\teast\rdb2\u{a0}west\r",
            "# ours\n  db1   east# old\n\ndb2 west # new\n",
            "Host name,Availability Zone\ndb1,east\n,\n\"db2\", \"west\",\n",
            "sep=;\nZone;Host\neast;db1\nZone;Host\nwest;db2\n",
            "host_name;zone\ndb1;east\ndb2;west\n",
        ];
        let others =
            [utf16(u16::to_le_bytes), utf16(u16::to_be_bytes), b"# Z\xfcrich\ndb1 east\ndb2 west".into()];
        for file in texts.map(Vec::from).into_iter().chain(others) {
            let words = Vec::from_iter(rows(&file).unwrap().into_iter().map(|row| row.words));
            assert_eq!(words, [["db1", "east"], ["db2", "west"]], "{}", file.escape_ascii());
        }
    }

    #[test]
    fn a_mistake_names_the_line_that_an_editor_shows() {
        let mistake = rows(b"host\r\n\r\ndb\x1b1\r\n").unwrap()[0].mistake("no");
        assert_eq!(mistake.to_string(), "line 3, `db\\u{1b}1`: no");
        assert!(matches!(rows(b"Our servers\nhost zone\ndb1 east"), Err(Error::Line { line: 2, .. })));
    }
}
