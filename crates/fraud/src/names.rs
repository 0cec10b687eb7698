//! Turns text ids into [codes](crate::code), and back.
//!
//! ```text
//!  rows ─▶ the first id's registrar ─▶ the second id's registrar ─▶ rows with codes
//! ```
//!
//! An id keeps its code for good, so a row whose ids are known passes at once. A new id waits until all
//! that could compete with it have come. They then take codes in the order of their texts, so no two ids
//! share a code, and the codes depend only on the input.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{AsOf, Capability, Keyed, Limit, Notificator, Output, Scope, Stream, Watch};

use crate::code::{first_choice, next_choice, registrar};
use crate::dated::ask_by_key;
use crate::inputs::{Fact, Says};

const CODES_OF: &str = "codes of";
const TEXTS_OF: &str = "texts of";
/// How many rows with new ids are handled in one step.
const STEP: usize = 8192;

type Texts = Keyed<u64, Box<str>>;

/// A row on its way to the registrar of `text`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Traveller {
    first_choice: u64,
    text: String,
    other: Other,
    says: Says,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Other {
    Nobody,
    Text(String),
    Code(u64),
}

/// Where rows go once an id has its code.
struct Exits {
    kinds: Vec<String>,
    again: (Output<Traveller>, Vec<Traveller>),
    done: (Output<Fact<u64>>, Vec<Fact<u64>>),
}

/// The same rows, with codes.
pub fn encode(scope: &Scope, facts: &Stream<Fact<String>>, kinds: &[String]) -> Stream<Fact<u64>> {
    let texts = scope.local::<u64, Box<str>>("text ids");
    let (by_text, by_code) = (texts.clone(), texts.clone());
    scope.answer(CODES_OF, move |_, asked: Vec<(u64, String)>| {
        let texts = by_text.lock();
        Some(Vec::from_iter(asked.iter().map(|(first, text)| find(&texts, *first, text).0)))
    });
    scope.answer(TEXTS_OF, move |_, codes: Vec<u64>| {
        let texts = by_code.lock();
        Some(Vec::from_iter(codes.iter().map(|code| texts.get(code).cloned())))
    });

    let (ids, router, own_kinds) =
        (scope.new_loop("ids", Limit::Unlimited), scope.router(), kinds.to_vec());
    let entering = facts.map(move |Fact { account, other, says }| {
        Traveller::new(account, other.map_or(Other::Nobody, Other::Text), says, &own_kinds)
    });
    let (feedback, again) = ids.feedback();
    let travellers = entering.enter(&ids).concat(&again);
    let arriving = travellers.send_to(move |it: &Traveller| registrar(&router, &it.first_choice));
    let mut operator = ids.operator("text ids");
    let mut input = operator.input(&arriving, Watch::Exact);
    let ((again, sent), (done, encoded)) = (operator.output(), operator.output());
    feedback.connect(&sent);

    let mut exits =
        Exits { kinds: kinds.to_vec(), again: (again, Vec::new()), done: (done, Vec::new()) };
    let (mut waiting, mut due) = (Notificator::<Vec<Traveller>>::default(), None);
    operator.build(move |step| {
        let mut texts = texts.lock();
        for (capability, travellers) in input.by_ref() {
            let mut new = Vec::new();
            for traveller in travellers {
                match find(&texts, traveller.first_choice, &traveller.text) {
                    (code, true) => exits.pass(code, traveller.other, traveller.says),
                    (_, false) => new.push(traveller),
                }
            }
            exits.send(&capability);
            if !new.is_empty() {
                waiting.at(capability).append(&mut new);
            }
        }
        if due.is_none() {
            due = waiting.next_in_order(&input.frontier());
            due.iter_mut().for_each(|(_, new)| {
                new.sort_unstable_by(|a, b| {
                    (b.first_choice, &b.text).cmp(&(a.first_choice, &a.text))
                });
            });
        }
        if let Some((capability, new)) = &mut due {
            for it in new.drain(new.len().saturating_sub(STEP)..).rev() {
                let (code, _) = find(&texts, it.first_choice, &it.text);
                texts.get_or_insert_with(code, || it.text.into());
                exits.pass(code, it.other, it.says);
            }
            exits.send(capability);
            due.take_if(|(_, new)| new.is_empty());
            step.run_again();
        }
    });
    encoded.leave()
}

/// An id's code and `true`, or else the code that it would get and `false`.
fn find(texts: &Texts, mut code: u64, text: &str) -> (u64, bool) {
    while let Some(holder) = texts.get(&code) {
        if **holder == *text {
            return (code, true);
        }
        code = next_choice(code);
    }
    (code, false)
}

impl Traveller {
    fn new(text: String, other: Other, says: Says, kinds: &[String]) -> Self {
        let first_choice = first_choice(&text, kinds).expect("its batch was checked");
        Self { first_choice, text, other, says }
    }
}

impl Exits {
    fn pass(&mut self, code: u64, other: Other, says: Says) {
        match other {
            Other::Text(text) => {
                self.again.1.push(Traveller::new(text, Other::Code(code), says, &self.kinds))
            }
            Other::Code(first) => self.done.1.push(Fact::of_pair(first, code, says)),
            Other::Nobody => self.done.1.push(Fact { account: code, other: None, says }),
        }
    }

    fn send(&mut self, capability: &Capability) {
        self.again.0.send(capability, std::mem::take(&mut self.again.1));
        self.done.0.send(capability, std::mem::take(&mut self.done.1));
    }
}

/// The code of each id, which is given with its first choice. An id that no row has named gets a code that
/// no account has, though another such id may get the same.
pub async fn codes_of<J: AsOf>(job: &J, ids: &[(u64, String)]) -> Result<Vec<u64>, J::Error> {
    ask_by_key(job, CODES_OF, ids, |router, id| registrar(router, &id.0)).await
}

/// The id that has each code.
pub async fn texts_of<J: AsOf>(job: &J, codes: &[u64]) -> Result<Vec<Option<Box<str>>>, J::Error> {
    ask_by_key(job, TEXTS_OF, codes, registrar).await
}
