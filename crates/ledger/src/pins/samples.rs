//! Finds an encoded sample of every variant within a type, and compares samples with a checked-in file.
//!
//! Nobody writes the samples, so none can be forgotten. The type's own decoder is run on made-up bytes.
//! Each single byte that it asks for may be a tag, and every value of that is tried.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::io::{self, Read};

use borsh::BorshDeserialize;

/// No enum has this tag, so a byte that may have this value is a number.
const NO_TAG: u8 = 127;

/// A value, and a line with its encoding in hex and its `Debug` text.
pub struct Sample<T> {
    pub value: T,
    pub line: String,
}

/// Gives `choices` for the first single bytes, 1 for later ones and for lengths, and its own offset
/// for each wide number, so that no two are alike.
struct MadeUp {
    choices: Vec<u8>,
    chosen: usize,
    given: Vec<u8>,
}

impl Read for MadeUp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        buffer.fill(0);
        buffer[0] = match buffer.len() {
            1 => {
                self.chosen += 1;
                self.choices.resize(self.chosen.max(self.choices.len()), 1);
                self.choices[self.chosen - 1]
            }
            4 => 1,
            _ => self.given.len() as u8,
        };
        self.given.extend(&*buffer);
        Ok(buffer.len())
    }
}

/// Samples whose encodings begin with `prefix`. Each shows a variant or a field that no earlier one does.
pub fn samples<T: BorshDeserialize + Debug>(prefix: &[u8]) -> Vec<Sample<T>> {
    let decode = |choices| {
        let mut bytes = MadeUp { choices, chosen: 0, given: prefix.to_vec() };
        (T::deserialize_reader(&mut prefix.chain(&mut bytes)).ok(), bytes)
    };
    let (mut found, mut seen, mut queue) = (Vec::new(), BTreeSet::new(), VecDeque::from([vec![]]));
    while let Some(fixed) = queue.pop_front() {
        let (value, MadeUp { choices, given, .. }) = decode(fixed.clone());
        if let Some(value) = value {
            let (text, before) = (format!("{value:?}"), seen.len());
            let words = text.split(|it: char| !it.is_alphabetic() && it != '_');
            let words = Vec::from_iter(words.filter(|word| word.len() > 1));
            seen.extend(words.windows(2).map(|pair| pair.join(" ")).chain([words[0].into()]));
            if seen.len() == before {
                continue;
            }
            let hex: String = given.iter().map(|byte| format!("{byte:02x}")).collect();
            found.push(Sample { value, line: format!("{hex} {text}") });
        }
        for at in fixed.len()..choices.len() {
            let with = |byte| [&choices[..at], &[byte]].concat();
            if decode(with(NO_TAG)).0.is_none() {
                queue.extend((0..NO_TAG).filter(|&tag| tag != 1).map(with));
            }
        }
    }
    found.sort_by(|a, b| a.line.cmp(&b.line));
    found
}

pub fn unhex(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

/// Pins this crate's messages. Those of the last release, beside which this one runs, must read as they did.
pub fn assert_messages_pinned<T: BorshDeserialize + Debug>(samples: &[Sample<T>]) {
    let path = format!("{}/pins/released-messages.txt", env!("CARGO_MANIFEST_DIR"));
    for line in std::fs::read_to_string(path).unwrap_or_default().lines() {
        let (hex, text) = line.split_once(' ').unwrap();
        let read = borsh::from_slice::<T>(&unhex(hex)).map(|it| format!("{it:?}"));
        assert_eq!(read.ok().as_deref(), Some(text), "The last release sends this. Put it back.");
    }
    assert_pinned("messages.txt", samples, "A message may change only if no release has it.");
}

/// Fails with `advice` unless the file `pins/{name}` of this crate has just these samples.
pub fn assert_pinned<T>(name: &str, samples: &[Sample<T>], advice: &str) {
    let path = format!("{}/pins/{name}", env!("CARGO_MANIFEST_DIR"));
    let now: String = samples.iter().map(|sample| format!("{}\n", sample.line)).collect();
    if std::env::var_os("REPIN").is_some() {
        std::fs::create_dir_all(std::path::Path::new(&path).parent().unwrap()).unwrap();
        return std::fs::write(path, now).unwrap();
    }
    let pinned = std::fs::read_to_string(&path).unwrap_or_default();
    let first_only_in = |one: &str, other: &str| {
        one.lines().find(|line| !other.contains(line)).unwrap_or("none").to_owned()
    };
    assert!(
        now == pinned,
        "The encodings differ from {path}.\nFirst line gone: {}\nFirst new line: {}\n{advice}\n\
         Then run `REPIN=1 cargo test --workspace --lib pins::`, and commit the file. See docs/formats.md.",
        first_only_in(&pinned, &now),
        first_only_in(&now, &pinned),
    );
}
