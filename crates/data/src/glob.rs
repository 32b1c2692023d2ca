//! Redis's patterns: `*`, `?`, `[abc]`, `[^a-c]`, and `\` before a byte that is to stand for itself.
//!
//! Clients choose both the pattern and the names, and backtracking would take the product of their lengths. So a pattern
//! is run as a nondeterministic automaton with one bit for each state (the shift-and algorithm), which takes a few
//! instructions for each byte of a name.

/// The longest pattern.
pub const MAX_PATTERN_BYTES: usize = 256;

const STATE_WORDS: usize = MAX_PATTERN_BYTES / 64 + 1;

/// State *n* has matched the first *n* elements of the pattern, not counting stars.
type States = [u64; STATE_WORDS];

/// A compiled pattern.
#[derive(Clone, Debug)]
pub struct Glob {
    /// For each byte, the states that it takes to the next.
    steps: [States; 256],
    /// The states at a star, which any byte keeps.
    loops: States,
    last: usize,
}

impl Glob {
    /// Only the first [`MAX_PATTERN_BYTES`] count.
    pub fn new(pattern: &[u8]) -> Self {
        let mut pattern = &pattern[..pattern.len().min(MAX_PATTERN_BYTES)];
        let mut glob = Self { steps: [States::default(); 256], loops: States::default(), last: 0 };
        // At first a state's bit marks only the bytes at which its ranges begin and end, so a wide range costs no more.
        while !pattern.is_empty() {
            let (word, bit) = (glob.last / 64, 1 << (glob.last % 64));
            if let [b'*', rest @ ..] = pattern {
                glob.loops[word] |= bit;
                pattern = rest;
                continue;
            }
            let (is_negated, mut ranges, rest) = take_element(pattern);
            ranges.sort_unstable();
            let mut flip =
                |byte: usize| glob.steps.get_mut(byte).into_iter().for_each(|states| states[word] ^= bit);
            let mut covered = 0;
            for (low, high) in ranges {
                let (start, end) = (usize::from(low).max(covered), (usize::from(high) + 1).max(covered));
                flip(start);
                flip(end);
                covered = end;
            }
            if is_negated {
                flip(0);
            }
            (pattern, glob.last) = (rest, glob.last + 1);
        }
        for byte in 1..256 {
            glob.steps[byte] =
                std::array::from_fn(|word| glob.steps[byte][word] ^ glob.steps[byte - 1][word]);
        }
        glob
    }

    /// The part of a pattern before its first special character. Every match begins with that.
    pub fn prefix(pattern: &[u8]) -> &[u8] {
        pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
    }

    /// Whether all of `text` matches.
    pub fn matches(&self, text: &[u8]) -> bool {
        if self.last < 64 { self.run::<1>(text) } else { self.run::<STATE_WORDS>(text) }
    }

    /// Runs the automaton on its first `WORDS` words, which must hold all of its states.
    fn run<const WORDS: usize>(&self, text: &[u8]) -> bool {
        let mut states = [0; WORDS];
        states[0] = 1;
        for &byte in text {
            let (steps, mut carry) = (&self.steps[usize::from(byte)], 0);
            for ((state, step), stay) in states.iter_mut().zip(steps).zip(self.loops) {
                let moving = *state & step;
                (*state, carry) = (*state & stay | moving << 1 | carry, moving >> 63);
            }
        }
        states[self.last / 64] >> (self.last % 64) & 1 == 1
    }
}

/// Takes what stands for one byte: whether that must lie outside the ranges, the ranges, and the rest of the pattern.
fn take_element(pattern: &[u8]) -> (bool, Vec<(u8, u8)>, &[u8]) {
    match pattern {
        [] => (false, Vec::new(), pattern),
        [b'?', rest @ ..] => (true, Vec::new(), rest),
        [b'[', b'^', class @ ..] => take_class(true, class),
        [b'[', class @ ..] => take_class(false, class),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (false, vec![(*literal, *literal)], rest),
    }
}

/// A class that is not closed ends with the pattern.
fn take_class(is_negated: bool, mut class: &[u8]) -> (bool, Vec<(u8, u8)>, &[u8]) {
    let mut ranges = Vec::new();
    loop {
        let (low, high, rest) = match class {
            [] => return (is_negated, ranges, class),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] => return (is_negated, ranges, rest),
            [one, b'-', other, rest @ ..] => (one.min(other), one.max(other), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        ranges.push((*low, *high));
        class = rest;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// What a pattern means, however long it takes.
    fn backtrack(pattern: &[u8], text: &[u8]) -> bool {
        match (pattern, text) {
            ([], _) => text.is_empty(),
            ([b'*', rest @ ..], _) => (0..=text.len()).any(|skipped| backtrack(rest, &text[skipped..])),
            (_, []) => false,
            (_, [byte, text @ ..]) => {
                let (is_negated, ranges, rest) = take_element(pattern);
                ranges.iter().any(|(low, high)| (low..=high).contains(&byte)) != is_negated
                    && backtrack(rest, text)
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_automaton_agrees_with_backtracking(pattern in r"[a-c*?\[\]^\\-]{0,9}", text in r"[a-d^\]-]{0,3}") {
            let (pattern, text) = (pattern.as_bytes(), text.as_bytes());
            prop_assert_eq!(Glob::new(pattern).matches(text), backtrack(pattern, text));
        }
    }

    #[test]
    fn the_longest_patterns_match_to_their_last_byte() {
        for length in 62..66 {
            let text = b"a".repeat(length);
            assert!(Glob::new(&text).matches(&text) && !Glob::new(&text).matches(&text[1..]));
        }
        let text = [b"a".repeat(MAX_PATTERN_BYTES - 1), vec![255]].concat();
        assert!(Glob::new(&text).matches(&text) && !Glob::new(&text).matches(&text[1..]));
        let starred = Glob::new(&[b"*", &text[1..]].concat());
        assert!(starred.matches(&text.repeat(3)) && !starred.matches(&b"a".repeat(1 << 20)));
    }
}
