//! From text to a [`Condition`]. Whatever is not named here is refused.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator, Value};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Tokenizer};

use super::evaluate::orders;
use super::first;
use super::tree::{Condition, Number, Operand};
use crate::rows::edition::Edition;
use crate::rows::moment::Moment;

/// The library's trees are as deep as a chain of terms is long, and a far longer one would overflow the stack.
const MAX_BYTES: usize = 4096;
/// The library tries some constructs in two ways, so its time can double with each level.
const MAX_DEPTH: usize = 24;
const TAKES: &str =
    "it takes only comparisons of a column, IN, BETWEEN, IS NULL, IS TRUE, AND, OR and NOT";
/// Every other word is a column's name, even `from` or `user`.
const KEYWORDS: [Keyword; 9] = {
    use Keyword::*;
    [AND, OR, NOT, IS, NULL, IN, BETWEEN, TRUE, FALSE]
};

/// Reads a condition. `column` gives a number for each name in it, in which a dot leads into a nested field.
pub fn parse(
    text: &str,
    edition: Edition,
    mut column: impl FnMut(&str) -> usize,
) -> Result<Condition, String> {
    if text.len() > MAX_BYTES {
        return Err(format!("it has over {MAX_BYTES} bytes"));
    }
    let dialect = PostgreSqlDialect {};
    let tokens = Tokenizer::new(&dialect, text).tokenize().map_err(|it| it.to_string())?;
    let parser = Parser::new(&dialect).with_recursion_limit(MAX_DEPTH);
    let mut parser = parser.with_tokens(screened(tokens)?);
    let parsed = parser.parse_expr().and_then(|it| parser.expect_token(&Token::EOF).map(|_| it));
    let parsed = parsed.map_err(|it| it.to_string().replace("sql parser error: ", ""))?;
    Binder(&mut column, edition).condition(&parsed)
}

/// Leaves the parser only the tokens of our small language.
fn screened(mut tokens: Vec<Token>) -> Result<Vec<Token>, String> {
    tokens.retain(|it| !matches!(it, Token::Whitespace(_)));
    let (mut kept, mut is_text) = (Vec::new(), false);
    for (at, token) in tokens.iter().enumerate() {
        match (token, tokens.get(at + 1)) {
            (Token::Word(word), _) if KEYWORDS.contains(&word.keyword) => kept.push(token.clone()),
            // A string that reads as a time is one anyway.
            (Token::Word(word), Some(Token::SingleQuotedString(text)))
                if matches!(
                    word.keyword,
                    Keyword::DATE | Keyword::TIMESTAMP | Keyword::TIMESTAMPTZ
                ) =>
            {
                Moment::of(text)
                    .ok_or_else(|| format!("'{text}' is no time like '2026-03-01 12:00:00Z'"))?;
            }
            (Token::Word(word), Some(Token::SingleQuotedString(_)))
                if word.keyword == Keyword::TEXT =>
            {
                is_text = true
            }
            // The tree has no other use for this kind of string, which the user cannot write.
            (Token::SingleQuotedString(text), _) if std::mem::take(&mut is_text) => {
                kept.push(Token::NationalStringLiteral(text.clone()));
            }
            (Token::Word(word), Some(Token::LParen)) => {
                return Err(format!("{TAKES}, not `{word}(…)`"));
            }
            (Token::Word(word), _) => kept.push(Token::make_word(&word.value, Some('"'))),
            (
                Token::Number(..) | Token::SingleQuotedString(_) | Token::Minus | Token::Period,
                _,
            )
            | (Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq, _)
            | (Token::LParen | Token::RParen | Token::Comma, _) => kept.push(token.clone()),
            _ => return Err(format!("{TAKES}, not `{token}`")),
        }
    }
    Ok(kept)
}

struct Binder<'a>(&'a mut dyn FnMut(&str) -> usize, Edition);

impl Binder<'_> {
    fn condition(&mut self, expr: &Expr) -> Result<Condition, String> {
        let not_if = |negated: bool, it| if negated { Condition::Not(Box::new(it)) } else { it };
        Ok(match expr {
            Expr::Nested(inner) => self.condition(inner)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => not_if(true, self.condition(expr)?),
            Expr::BinaryOp { op: BinaryOperator::And, .. } => Condition::All(self.chain(expr)?),
            Expr::BinaryOp { op: BinaryOperator::Or, .. } => Condition::Any(self.chain(expr)?),
            Expr::BinaryOp { left, op, right } => self.comparison(left, op, right)?,
            Expr::IsNull(it) | Expr::IsNotNull(it) => {
                not_if(matches!(expr, Expr::IsNotNull(_)), Condition::IsNull(self.column(it)?))
            }
            Expr::IsTrue(it) | Expr::IsNotTrue(it) | Expr::IsFalse(it) | Expr::IsNotFalse(it) => {
                let is_of_false = matches!(expr, Expr::IsFalse(_) | Expr::IsNotFalse(_));
                let column = self.column(it)?;
                let test = Condition::Compare(column, Ordering::is_eq, Operand::Bool(!is_of_false));
                let is_negated = matches!(expr, Expr::IsNotTrue(_) | Expr::IsNotFalse(_));
                not_if(is_negated, Condition::IsTrue(Box::new(test)))
            }
            Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
                let terms = list.iter().map(|it| self.comparison(expr, &BinaryOperator::Eq, it));
                not_if(*negated, Condition::Any(terms.collect::<Result<_, _>>()?))
            }
            Expr::Between { expr, negated, low, high } => {
                let low = self.comparison(expr, &BinaryOperator::GtEq, low)?;
                let high = self.comparison(expr, &BinaryOperator::LtEq, high)?;
                not_if(*negated, Condition::All(vec![low, high]))
            }
            _ => Condition::Compare(self.column(expr)?, Ordering::is_eq, Operand::Bool(true)),
        })
    }

    /// The terms that one operator joins, in their order.
    fn chain(&mut self, mut expr: &Expr) -> Result<Vec<Condition>, String> {
        let (mut terms, mut joining) = (Vec::new(), None);
        while let Expr::BinaryOp { left, op, right } = expr
            && op == *joining.get_or_insert(op)
        {
            terms.push(&**right);
            expr = left;
        }
        terms.push(expr);
        terms.into_iter().rev().map(|it| self.condition(it)).collect()
    }

    fn comparison(
        &mut self,
        left: &Expr,
        op: &BinaryOperator,
        right: &Expr,
    ) -> Result<Condition, String> {
        let [passes, passes_if_swapped]: [fn(Ordering) -> bool; 2] = match op {
            BinaryOperator::Eq => [Ordering::is_eq; 2],
            BinaryOperator::NotEq => [Ordering::is_ne; 2],
            BinaryOperator::Lt => [Ordering::is_lt, Ordering::is_gt],
            BinaryOperator::LtEq => [Ordering::is_le, Ordering::is_ge],
            BinaryOperator::Gt => [Ordering::is_gt, Ordering::is_lt],
            BinaryOperator::GtEq => [Ordering::is_ge, Ordering::is_le],
            _ => return Err(format!("{TAKES}, not `{op}`")),
        };
        match (self.operand(left)?, self.operand(right)?) {
            (Operand::Quoted(text, Some(_)), _) | (_, Operand::Quoted(text, Some(_)))
                if orders(passes) =>
            {
                Err(format!(
                    "numbers and texts have different orders, so write '{text}' without quotes, or as TEXT '{text}'"
                ))
            }
            (Operand::Column(column), other) => Ok(Condition::Compare(column, passes, other)),
            (other, Operand::Column(column)) => {
                Ok(Condition::Compare(column, passes_if_swapped, other))
            }
            _ => Err("a comparison has no column; only text takes single quotes".into()),
        }
    }

    fn column(&mut self, expr: &Expr) -> Result<usize, String> {
        match self.operand(expr)? {
            Operand::Column(column) => Ok(column),
            _ => Err(format!("{TAKES}, not a value by itself")),
        }
    }

    fn operand(&mut self, expr: &Expr) -> Result<Operand, String> {
        Ok(match expr {
            Expr::Nested(inner) => self.operand(inner)?,
            Expr::Identifier(name) => Operand::Column(self.0(&name.value)),
            Expr::CompoundIdentifier(parts) => Operand::Column(self.0(
                &Vec::from_iter(parts.iter().map(|it| &*it.value)).join("."),
            )),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match self.operand(expr)? {
                Operand::Number(Number::Whole(it)) => Operand::Number(Number::Whole(-it)),
                Operand::Number(Number::Float(it)) => Operand::Number(Number::Float(-it)),
                _ => return Err(format!("{TAKES}, not arithmetic")),
            },
            Expr::Value(it) => match &it.value {
                Value::Boolean(it) => Operand::Bool(*it),
                Value::Number(it, _) => {
                    Operand::Number(Number::of(it).ok_or_else(|| format!("{it} is no number"))?)
                }
                Value::SingleQuotedString(it) | Value::NationalStringLiteral(it)
                    if it.is_empty() =>
                {
                    return Err("an empty cell is null, so write IS NULL or IS NOT NULL".into());
                }
                Value::SingleQuotedString(it) if self.1 == Edition::First => first::operand(it),
                Value::SingleQuotedString(it) => match Moment::of(it.trim()) {
                    Some(time) => Operand::Time(time),
                    None => Operand::Quoted(it.clone(), Number::of(it.trim())),
                },
                Value::NationalStringLiteral(it) => Operand::Text(it.clone()),
                _ => return Err("nothing equals NULL, so write IS NULL or IS NOT NULL".into()),
            },
            _ => return Err(TAKES.into()),
        })
    }
}
