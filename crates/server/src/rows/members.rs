//! Splits a JSON object into its members, several times quicker than the library does when it leaves them as text.
//!
//! It only ever says yes. The invariant: **what it takes, the library takes too, with the same members.** Whatever it
//! gives up on is for the library, which reads the rare forms and words the errors.

/// A value may have so many objects and lists within each other.
const DEEPEST: u32 = 32;

/// Shows `each` member of an object that is all of this `json`: its name, without the quotes, and its value as it was
/// written. If it gives up, as it does at a name with an escape, what it has shown is void.
#[inline]
pub fn members<'a>(json: &'a str, mut each: impl FnMut(&'a str, &'a str)) -> Option<()> {
    let text = Text(json.as_bytes());
    let end = text.items(text.after(0, b'{')?, b'}', |at| {
        let name = text.after(at, b'"')?;
        let quote = text.next_special(name).filter(|&it| text.0[it] == b'"')?;
        let value = text.after_spaces(text.after(quote + 1, b':')?);
        let end = text.value(value, DEEPEST)?;
        each(&json[name..quote], &json[value..end]);
        Some(end)
    })?;
    (text.after_spaces(end) == json.len()).then_some(())
}

/// Its methods take where something begins, and return where it ends.
#[derive(Clone, Copy)]
struct Text<'a>(&'a [u8]);

impl Text<'_> {
    #[inline(always)]
    fn after_spaces(self, mut at: usize) -> usize {
        while let Some(b' ' | b'\t' | b'\n' | b'\r') = self.0.get(at) {
            at += 1;
        }
        at
    }

    /// Any spaces, and that `mark`.
    #[inline(always)]
    fn after(self, at: usize, mark: u8) -> Option<usize> {
        let at = if self.0.get(at) == Some(&mark) { at } else { self.after_spaces(at) };
        (self.0.get(at) == Some(&mark)).then(|| at + 1)
    }

    /// The rest of an object or a list, up to its `last` byte.
    #[inline(always)]
    fn items(
        self,
        mut at: usize,
        last: u8,
        mut item: impl FnMut(usize) -> Option<usize>,
    ) -> Option<usize> {
        if let Some(end) = self.after(at, last) {
            return Some(end);
        }
        loop {
            let end = item(at)?;
            let Some(next) = self.after(end, b',') else { return self.after(end, last) };
            at = next;
        }
    }

    #[inline(always)]
    fn value(self, at: usize, depth: u32) -> Option<usize> {
        let word = |word: &[u8]| self.0[at..].starts_with(word).then(|| at + word.len());
        match *self.0.get(at)? {
            b'"' => self.string(at + 1),
            b'n' => word(b"null"),
            b't' => word(b"true"),
            b'f' => word(b"false"),
            b'{' | b'[' => self.nested(at, depth.checked_sub(1)?),
            b'-' => self.number(at + 1),
            _ => self.number(at),
        }
    }

    fn nested(self, at: usize, depth: u32) -> Option<usize> {
        let is_object = self.0[at] == b'{';
        self.items(at + 1, if is_object { b'}' } else { b']' }, |mut at| {
            if is_object {
                at = self.after(self.string(self.after(at, b'"')?)?, b':')?;
            }
            self.value(self.after_spaces(at), depth)
        })
    }

    /// After any sign.
    #[inline(always)]
    fn number(self, at: usize) -> Option<usize> {
        let mut at = if self.0.get(at) == Some(&b'0') { at + 1 } else { self.digits(at)? };
        if self.0.get(at) == Some(&b'.') {
            at = self.digits(at + 1)?;
        }
        match self.0[at..] {
            [b'e' | b'E', b'+' | b'-', ..] => self.digits(at + 2),
            [b'e' | b'E', ..] => self.digits(at + 1),
            _ => Some(at),
        }
    }

    /// At least one.
    #[inline(always)]
    fn digits(self, at: usize) -> Option<usize> {
        let is_other = |word: u64| {
            let from_zero = word ^ each_byte(b'0');
            from_zero.wrapping_add(each_byte(0x80 - 10)) | from_zero
        };
        Some(self.find(at, is_other).unwrap_or(self.0.len())).filter(|&end| end > at)
    }

    /// After its first quote.
    #[inline(always)]
    fn string(self, mut at: usize) -> Option<usize> {
        loop {
            at = self.next_special(at)?;
            at += match self.0[at..] {
                [b'"', ..] => return Some(at + 1),
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => {
                    6
                }
                _ => return None,
            };
        }
    }

    /// Where the next quote, backslash or control character is.
    #[inline(always)]
    fn next_special(self, at: usize) -> Option<usize> {
        self.find(at, |word| {
            let below = |word: u64, bound| word.wrapping_sub(each_byte(bound)) & !word;
            below(word, b' ') | below(word ^ each_byte(b'"'), 1) | below(word ^ each_byte(b'\\'), 1)
        })
    }

    /// Where the next byte is whose top bit `test` sets. That takes eight at once, and need be right only up to the first.
    #[inline(always)]
    fn find(self, mut at: usize, test: impl Fn(u64) -> u64) -> Option<usize> {
        let first = |word| (test(word) & each_byte(0x80)).trailing_zeros() as usize / 8;
        while let Some(&word) = self.0[at..].first_chunk() {
            match first(u64::from_le_bytes(word)) {
                8 => at += 8,
                place => return Some(at + place),
            }
        }
        (at..self.0.len()).find(|&it| first(self.0[it].into()) == 0)
    }
}

#[inline(always)]
const fn each_byte(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use serde_json::value::RawValue;

    use super::*;

    const PLAIN: [&str; 12] = [
        "null",
        "true",
        "false",
        "0",
        "-0.5",
        "12345678901234567890",
        "1e5",
        "-7.25E-10",
        r#""""#,
        r#""a longer text, with é and 😀 in it""#,
        r#""\"\\\/\b\f\n\r\t\u00e9\ud83d""#,
        "\"\u{7f}}]\"",
    ];

    fn found(json: &str) -> Option<BTreeMap<&str, &str>> {
        let mut all = BTreeMap::new();
        members(json, |name, value| _ = all.insert(name, value)).map(|()| all)
    }

    fn write(is_object: bool, depth: u32, random: &mut Rng, json: &mut String) {
        let space = |random: &mut Rng| random.choice(["", "", "", " ", "\t\r\n"]).unwrap();
        json.extend([if is_object { "{" } else { "[" }, space(random)]);
        for item in 0..random.u8(..4) {
            json.extend([if item > 0 { "," } else { "" }, space(random)]);
            if is_object {
                let name = format!("\"{item}{}\"", "é".repeat(random.usize(..6)));
                json.extend([&name, space(random), ":", space(random)]);
            }
            match random.u32(..6) < depth {
                true => write(random.bool(), depth - 1, random, json),
                false => json.push_str(random.choice(PLAIN).unwrap()),
            }
            json.push_str(space(random));
        }
        json.push(if is_object { '}' } else { ']' });
    }

    #[test]
    fn it_takes_usual_objects_and_nothing_that_the_library_reads_otherwise() {
        let (random, mut refused) = (&mut Rng::with_seed(1), 0);
        let strays = Vec::from_iter("{}[]\",:\\ /019.-+eEu\0\n\u{1f}\u{c}é\u{a0}".chars());
        for _ in 0..100_000 {
            let mut json = String::new();
            write(true, 3, random, &mut json);
            assert!(found(&json).is_some(), "{json}");
            let mut letters = Vec::from_iter(json.chars());
            for _ in 0..random.u8(..3) {
                let at = random.usize(..=letters.len());
                let end = letters.len().min(at + random.usize(..2));
                letters.splice(at..end, random.choice(&strays).copied().filter(|_| random.bool()));
            }
            let json = String::from_iter(letters);
            let right = serde_json::from_str::<BTreeMap<&str, &RawValue>>(&json).ok();
            let right = right.map(|all| all.into_iter().map(|it| (it.0, it.1.get())).collect());
            assert_eq!(found(&json), right, "{json}");
            refused += usize::from(right.is_none());
        }
        assert!(refused > 20_000, "{refused}");
    }

    #[test]
    fn deep_nesting_is_left_to_the_library() {
        let json = format!("{{\"a\":{}{}}}", "[".repeat(100_000), "]".repeat(100_000));
        assert!(found(&json).is_none());
    }
}
