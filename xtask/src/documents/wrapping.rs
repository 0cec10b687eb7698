//! Wraps the prose of a Markdown page. Tables, headings and code are left as they are.

const COLUMNS: usize = 120;

/// The page with every paragraph that has a line too long filled afresh.
pub fn wrap(page: &str) -> String {
    let mut wrapped = String::new();
    let mut paragraph = Vec::new();
    let mut in_code = false;
    for line in page.lines() {
        let text = line.trim_start();
        let is_fence = text.starts_with("```");
        in_code ^= is_fence;
        let is_prose = !(in_code || is_fence || text.is_empty() || text.starts_with(['|', '#']));
        if !is_prose || text.split(' ').next().is_some_and(is_list_marker) {
            wrapped += &fill(&std::mem::take(&mut paragraph));
        }
        if is_prose {
            paragraph.push(line);
        } else {
            wrapped += &format!("{line}\n");
        }
    }
    wrapped + &fill(&paragraph)
}

/// One paragraph, list item or quotation.
fn fill(lines: &[&str]) -> String {
    if lines.iter().all(|line| width(line) <= COLUMNS) {
        return lines.iter().map(|line| format!("{line}\n")).collect();
    }
    let margin = |line: &str| line.len() - line.trim_start_matches([' ', '>']).len();
    let mut line = lines[0][..margin(lines[0])].to_owned();
    let text = Vec::from_iter(lines.iter().map(|line| &line[margin(line)..])).join(" ");
    let marker = text.split(' ').next().filter(|word| is_list_marker(word));
    let indent = line.clone() + &" ".repeat(marker.map_or(0, |marker| marker.len() + 1));
    let mut filled = String::new();
    for (index, word) in words(&text).iter().enumerate() {
        if index > 0 && width(&line) + 1 + width(word) > COLUMNS {
            filled += &(std::mem::replace(&mut line, indent.clone()) + "\n");
        } else if index > 0 {
            line.push(' ');
        }
        line += word;
    }
    filled + &line + "\n"
}

/// The pieces between which a line may end: not inside code or a link, and not before anything
/// that would mean something else at the start of a line.
fn words(text: &str) -> Vec<String> {
    let mut words: Vec<String> = Vec::new();
    for word in text.split(' ').filter(|word| !word.is_empty()) {
        let starts_block = is_list_marker(word) || word.starts_with(['#', '>', '|', '=']);
        match words.last_mut() {
            Some(last) if starts_block || is_unfinished(last) => *last += &format!(" {word}"),
            _ => words.push(word.to_owned()),
        }
    }
    words
}

fn is_unfinished(word: &str) -> bool {
    let count = |character| word.matches(character).count();
    (count('`') % 2 == 1 || count('[') > count(']')) && width(word) < COLUMNS * 3 / 4
}

fn is_list_marker(word: &str) -> bool {
    let number = word.strip_suffix(['.', ')']).filter(|number| number.len() <= 2);
    matches!(word, "-" | "*" | "+") || number.is_some_and(|number| number.parse::<u8>().is_ok())
}

fn width(text: &str) -> usize {
    text.chars().count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_item_is_wrapped_under_its_text_and_code_stays_whole() {
        let start = format!("- {}", "word ".repeat(22));
        let wrapped = wrap(&format!("{start}`cargo xtask test` ends\n- next\n"));
        assert_eq!(wrapped, format!("{}\n  `cargo xtask test` ends\n- next\n", start.trim_end()));
        assert_eq!(wrap(&wrapped), wrapped);
    }

    #[test]
    fn tables_and_code_are_left_alone() {
        let page = format!("| {0} |\n\n```\n{0}\n```\n", "word ".repeat(40));
        assert_eq!(wrap(&page), page);
    }
}
