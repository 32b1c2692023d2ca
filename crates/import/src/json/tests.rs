use std::io::{self, Read};

use skein_data::Score;
use skein_rdb::{Element, KeySink, Unsupported, ValueSink};

use super::{Export, read, write_key};

/// Writes what it is given as lines again.
#[derive(Default)]
struct Echo {
    name: Vec<u8>,
    elements: Vec<Element>,
    lines: Vec<u8>,
}

impl ValueSink for Echo {
    fn element(&mut self, element: Element) -> io::Result<()> {
        self.elements.push(element);
        Ok(())
    }

    fn unsupported(&mut self, what: Unsupported) -> io::Result<()> {
        Err(io::Error::other(what.to_string()))
    }
}

impl KeySink for Echo {
    fn begin_key(&mut self, _: u64, name: &[u8]) -> io::Result<()> {
        self.name = name.into();
        Ok(())
    }

    fn end_key(&mut self, expires_at_ms: Option<i64>) -> io::Result<()> {
        write_key(&mut self.lines, &self.name, self.elements.drain(..), expires_at_ms)
    }

    fn unsupported_beside_keys(&mut self, _: Unsupported) {
        unreachable!("the lines have only keys");
    }
}

fn echo(input: impl Read) -> Result<String, String> {
    let mut echo = Echo::default();
    read(input, &mut echo).map(|()| String::from_utf8(echo.lines).unwrap()).map_err(|error| error.to_string())
}

const LINES: &str = r#"{"key":"wallet","type":"string","value":"380","expires_at_ms":4102444800000}
{"key":{"base64":"/wA="},"type":"string","value":"é\n\u0000\"😀"}
{"key":"queue","type":"list","value":["a","","a",{"base64":"gA=="}]}
{"key":"","type":"set","value":["{\"base64\":\"gA==\"}"]}
{"key":"ranks","type":"zset","value":[["ann",1.5],["bob","inf"],["cy","-inf"]]}
{"key":"user","type":"hash","value":[["base64","ann"],[{"base64":"gA=="},{"base64":"/9j/"}]]}
{"key":"log","type":"stream","value":{"entries":[["1-0",["a","b"]],["1-1",["c","d"]]],"last_id":"3-0","max_deleted_id":"2-0","entries_added":4}}
{"key":"idle","type":"stream","value":{"entries":[],"last_id":"0-0","max_deleted_id":"0-0","entries_added":0}}
"#;

#[test]
fn lines_mean_the_same_however_they_were_saved() {
    let utf16: Vec<u8> =
        "\u{feff}".encode_utf16().chain(LINES.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    let array = format!("[{}]", LINES.trim_end().replace('\n', ",\n  "));
    let forms =
        [LINES, LINES.trim_end(), &LINES.replace('\n', " \r\n\r\n"), &format!("\u{feff}{LINES}"), &array];
    for time in ["4102444800000.0", r#""4102444800000""#] {
        assert_eq!(echo(LINES.replace("4102444800000", time).as_bytes()).unwrap(), LINES);
    }
    for form in forms.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(echo(form).unwrap(), LINES);
    }
}

#[test]
fn an_export_that_is_cut_anywhere_is_an_error() {
    for keys in 1..5 {
        let mut whole = Vec::new();
        let mut export = Export::new(&mut whole);
        (0..keys)
            .for_each(|key| export.write_key(&[b'a' + key], [Element::String("v".into())], None).unwrap());
        export.finish().unwrap();
        let lines = Vec::from_iter(whole.split_inclusive(|&byte| byte == b'\n').rev());
        for form in [whole.clone(), lines.concat()] {
            assert_eq!(echo(&form.repeat(2)[..]).unwrap().lines().count(), 2 * usize::from(keys));
        }
        for kept in 1..whole.len() - 1 {
            assert!(
                echo(&whole[..kept]).is_err() && echo(&whole[kept..]).is_err(),
                "{kept} bytes of {keys} keys"
            );
            assert!(echo(whole[..kept].chain(&whole[..])).is_err());
        }
    }
}

#[test]
fn what_people_write_is_taken_too() {
    let written = r#"{"value": {"base64": 41}, "expires_at_ms": null, "type": "hash", "key": -7}
        {"type": "zset", "key": "z", "value": {"ann": "+inf", "bob": 2}}
        {"key": "s", "type": "stream", "value": {"entries": [["5", ["a", 1]]]}}"#;
    let lines = [
        r#"{"key":"-7","type":"hash","value":[["base64","41"]]}"#,
        r#"{"key":"z","type":"zset","value":[["ann","inf"],["bob",2.0]]}"#,
        r#"{"key":"s","type":"stream","value":{"entries":[["5-0",["a","1"]]],"last_id":"5-0","max_deleted_id":"0-0","entries_added":1}}"#,
    ];
    assert_eq!(Vec::from_iter(echo(written.as_bytes()).unwrap().lines()), lines);
}

#[test]
fn every_bit_of_a_score_survives() {
    let (mut rng, mut line) = (fastrand::Rng::with_seed(1), Vec::new());
    let scores = (0..20_000).filter_map(|_| Score::new(f64::from_bits(rng.u64(..))));
    write_key(&mut line, b"z", scores.map(|score| Element::Scored("m".into(), score)), None).unwrap();
    assert!(echo(&line[..]).unwrap().as_bytes() == line);
}

#[test]
fn a_line_that_could_be_misread_is_an_error_that_says_where() {
    let cases = [
        (r#""type":"string"}"#, "missing field `value`"),
        (r#""value":"v"}"#, "missing field `type`"),
        (r#""type":"string","value":"v","ttl":5}"#, "unknown field `ttl`"),
        (r#""type":"string","value":"v","value":"w"}"#, "given twice"),
        (r#""type":"string","value":1.10}"#, "in quotes"),
        (r#""type":"string","value":123456789012345678901234}"#, "in quotes"),
        (r#""type":"string","value":null}"#, "in quotes"),
        (r#""type":"string","value":["v"]}"#, "in quotes"),
        (r#""type":"string","value":{"base64":"!"}}"#, "bad base64"),
        (r#""type":"string","value":{"base64":"","hex":"00"}}"#, "trailing"),
        (r#""type":"string","value":"\ud800"}"#, "hex escape"),
        (r#""type":"string","value":"v","expires_at_ms":4102444800}"#, "in milliseconds"),
        (r#""type":"string","value":"v","expires_at_ms":-1}"#, "in milliseconds"),
        (r#""type":"zset","value":[["m","nan"]]}"#, "a score must be"),
        (r#""type":"hash","value":[["f"]]}"#, "invalid length"),
        (r#""type":"list","value":{"f":"v"}}"#, "an array"),
        (r#""type":"stream","value":[]}"#, "entries"),
        (r#""type":"bloom","value":[]}"#, "the type bloom"),
        (r#""type":"list","value":["a","#, "EOF"),
    ];
    for (rest, words) in cases {
        let error = echo(format!(r#"{LINES}{{"key":"k",{rest}"#).as_bytes()).unwrap_err();
        assert!(error.contains(words) && error.contains("line 9"), "{rest}: {error}");
    }
}

#[test]
fn endless_input_does_not_fill_memory_or_the_stack() {
    assert!(echo(br#"{"key":""#.chain(io::repeat(b'k'))).unwrap_err().contains("64 MiB"));
    assert!(echo(io::repeat(b'[')).unwrap_err().contains("recursion"));
}

const GROUPS: &str = r#"{"key":"s","type":"stream","value":{"entries":[],"groups":[{"name":"a","last_id":"0-0","entries_read":null,"consumers":[]},{"name":"b","last_id":"2-0","entries_read":2,"consumers":[{"name":"idle","seen_at_ms":5,"pending":[]},{"name":"busy","seen_at_ms":6,"pending":[["1-0",7,1],["2-0",8,1]]}]}],"last_id":"2-0","max_deleted_id":"0-0","entries_added":2}}
"#;

#[test]
fn groups_are_passed_on_as_they_come_and_may_have_their_fields_in_any_order() {
    let mut sorted: serde_json::Value = serde_json::from_str(GROUPS).unwrap();
    sorted.sort_all_objects();
    let entries_last =
        GROUPS.replace(r#""entries":[],"#, "").replace("2}}", r#"2,"entries":[["1-0",["a","b"]]]}}"#);
    assert_eq!(
        echo(entries_last.as_bytes()).unwrap(),
        GROUPS.replace(r#""entries":[]"#, r#""entries":[["1-0",["a","b"]]]"#)
    );
    [GROUPS, &sorted.to_string()].iter().for_each(|form| assert_eq!(echo(form.as_bytes()).unwrap(), GROUPS));
    let mut sink = Echo::default();
    read(&GROUPS.as_bytes()[..GROUPS.find(r#"["2-0""#).unwrap()], &mut sink).unwrap_err();
    assert_eq!(sink.elements.len(), 5);
}
