//! Redis's patterns: `*`, `?`, `[abc]`, `[^a-c]`, and `\` before a byte that is to stand for itself.

/// Whether all of `text` matches `pattern`. Only the last `*` is ever tried again, so no pattern takes long.
pub(crate) fn matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    let mut last_star = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            (pattern, last_star) = (rest, Some((rest, text)));
            continue;
        }
        let [byte, text_after @ ..] = text else { return pattern.is_empty() };
        (pattern, text) = match (take_one(pattern, *byte), &mut last_star) {
            (Some(rest), _) => (rest, text_after),
            (None, Some((rest, unmatched))) => {
                *unmatched = &unmatched[1..];
                (*rest, *unmatched)
            }
            (None, None) => return false,
        };
    }
}

/// The rest of the pattern, if it begins with something that matches `byte`.
fn take_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (is_match, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (is_in, rest) = take_class(class, byte);
            (!is_in, rest)
        }
        [b'[', class @ ..] => take_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    is_match.then_some(rest)
}

/// Whether `byte` is in the class, and what follows the class. One that is not closed ends with the pattern.
fn take_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_in = false;
    loop {
        let (low, high, rest) = match class {
            [] => return (is_in, class),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] => return (is_in, rest),
            [one, b'-', other, rest @ ..] => (one.min(other), one.max(other), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        (is_in, class) = (is_in || (low..=high).contains(&&byte), rest);
    }
}
