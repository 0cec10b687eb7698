//! Generates `docs/reference` from what the program says of itself, and checks that it is current.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use reqwest::Method;
use serde_json::Value;

use crate::program::{Site, wait_until};

const REWRITE: &str = "REPIN=1 cargo test --test operations reference::";

#[test]
fn the_page_of_commands_is_current() {
    assert_current("commands.md", "Commands", "the program's `--help`", &command(&[]));
}

#[test]
fn the_page_of_routes_is_current() {
    let (site, _node) = Site::with_one_node(1);
    let api: Value = serde_json::from_str(&get(&site, "/openapi.json")).unwrap();
    let mut page = "\n## Routes\n".to_owned();
    for (path, methods) in entries(&api["paths"]) {
        page.extend(entries(methods).map(|(method, it)| route(&method.to_uppercase(), path, it)));
    }
    page += "\n## Types\n";
    for (name, schema) in entries(&api["components"]["schemas"]) {
        let fields = fields(schema);
        let form = if fields.is_empty() { type_of(schema) } else { String::new() };
        page += &paragraphs(&[&format!("### {name}"), &description(schema), &form]);
        page += &table(["Field", "Type", "Meaning"], fields);
    }
    assert_current("http.md", "HTTP routes and types", "a node's `/openapi.json`", &page);
}

#[test]
fn the_page_of_metrics_is_current() {
    let (site, _node) = Site::with_one_node(1);
    site.load();
    site.run("watch --to 127.0.0.1:PORT --count 1");
    wait_until("the job is measured", || get(&site, "/metrics").contains("tidewater_links"));
    let metrics = get(&site, "/metrics");
    let comments = |prefix| -> BTreeMap<_, _> {
        metrics.lines().filter_map(|line| line.strip_prefix(prefix)?.split_once(' ')).collect()
    };
    let types = comments("# TYPE ");
    let row = |(name, help): (&str, &str)| [format!("`{name}`"), types[name].into(), help.into()];
    let rows = comments("# HELP ").into_iter().map(row).collect();
    let page = table(["Metric", "Type", "Meaning"], rows);
    assert_current("metrics.md", "Metrics", "a node's `/metrics`", &page);
}

fn assert_current(file: &str, title: &str, source: &str, body: &str) {
    let path = format!("{}/../../docs/reference/{file}", env!("CARGO_MANIFEST_DIR"));
    let page =
        format!("# {title}\n\nThis page is generated from {source}, by `{REWRITE}`.\n{body}");
    if std::env::var_os("REPIN").is_some() {
        fs::write(&path, &page).unwrap();
    }
    let is_current = fs::read_to_string(path).unwrap() == page;
    assert!(is_current, "docs/reference/{file} is out of date; run `{REWRITE}`");
}

/// The section of one command, followed by those of its subcommands.
fn command(words: &[&str]) -> String {
    let mut program = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let help = program.env_clear().args(words).arg("--help").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let (about, rest) = help.split_once("\n\nUsage: ").unwrap();
    let (usage, rest) = rest.split_once('\n').unwrap();
    let (mut arguments, mut values) = (Vec::<[String; 2]>::new(), Vec::new());
    let (mut heading, mut subcommands) = ("", String::new());
    for line in rest.lines().filter(|line| !matches!(line.trim(), "" | "Possible values:")) {
        let text = line.trim();
        let (name, meaning) = text.split_once("  ").unwrap_or((text, ""));
        if !line.starts_with(' ') {
            heading = text;
        } else if heading == "Commands:" {
            if name != "help" {
                let words = [words, &[name]].concat();
                arguments
                    .push([format!("[`{name}`](#tidewater-{})", words.join("-")), meaning.into()]);
                subcommands += &command(&words);
            }
        } else if let Some((value, text)) =
            text.strip_prefix("- ").and_then(|it| it.split_once(':'))
        {
            values.push([format!("`{value}`"), text.into()]);
        } else if line.starts_with("        ") {
            arguments.last_mut().unwrap()[1] += &format!(" {text}");
        } else {
            arguments.push([format!("`{name}`"), meaning.into()]);
        }
    }
    arguments.retain(|[name, _]| !name.contains("--help"));
    let title = format!("## {}", [&["tidewater"], words].concat().join(" "));
    paragraphs(&[&title, about, &format!("`{usage}`")])
        + &table(["Argument", "Meaning"], arguments)
        + &table(["Possible value", "Meaning"], values)
        + &subcommands
}

fn route(method: &str, path: &str, route: &Value) -> String {
    let content = |name: String, body: &Value| {
        let forms = entries(&body["content"]);
        let forms = forms.map(|(form, it)| format!("{} as `{form}`", type_of(&it["schema"])));
        [name, Vec::from_iter(forms).join(", or "), description(body)]
    };
    let mut rows = Vec::from_iter(items(&route["parameters"]).map(|it| {
        let name = format!("`{}` ({})", text(&it["name"]), text(&it["in"]));
        [name, type_of(&it["schema"]), description(it)]
    }));
    rows.extend(route.get("requestBody").map(|body| content("Body".into(), body)));
    rows.extend(
        entries(&route["responses"]).map(|(code, it)| content(format!("Reply {code}"), it)),
    );
    paragraphs(&[&format!("### {method} {path}"), text(&route["summary"]), &description(route)])
        + &table(["Part", "Type", "Meaning"], rows)
}

fn fields(schema: &Value) -> Vec<[String; 3]> {
    if schema.get("$ref").is_some() {
        return vec![["All fields of".into(), type_of(schema), String::new()]];
    }
    let own = entries(&schema["properties"]);
    let own = own.map(|(name, it)| [format!("`{name}`"), type_of(it), description(it)]);
    items(&schema["allOf"]).chain(items(&schema["oneOf"])).flat_map(fields).chain(own).collect()
}

fn type_of(schema: &Value) -> String {
    if let Some((_, name)) = text(&schema["$ref"]).rsplit_once('/') {
        return format!("[{name}](#{})", name.to_lowercase());
    }
    let named = |name: &Value| match text(name) {
        "array" => format!("list of {}", type_of(&schema["items"])),
        "" => "data".into(),
        name => name.into(),
    };
    let mut choices = Vec::from_iter(items(&schema["enum"]).map(|it| format!("`{}`", text(it))));
    choices.extend(items(&schema["oneOf"]).map(type_of).chain(items(&schema["type"]).map(named)));
    if choices.is_empty() { named(&schema["type"]) } else { choices.join(" or ") }
}

fn description(schema: &Value) -> String {
    items(&schema["oneOf"])
        .chain([schema])
        .map(|it| text(&it["description"]))
        .rfind(|it| !it.is_empty())
        .unwrap_or("")
        .into()
}

fn table<const N: usize>(header: [&str; N], rows: Vec<[String; N]>) -> String {
    if rows.is_empty() {
        return String::new();
    }
    let cell = |text: String| text.trim().replace('\n', " ").replace('|', "\\|");
    let rows = rows.into_iter().map(|row| format!("| {} |\n", row.map(cell).join(" | ")));
    format!("\n| {} |\n|{}\n{}", header.join(" | "), "---|".repeat(N), String::from_iter(rows))
}

fn paragraphs(texts: &[&str]) -> String {
    texts.iter().filter(|it| !it.is_empty()).map(|it| format!("\n{it}\n")).collect()
}

fn get(site: &Site, path: &str) -> String {
    site.request(0, Method::GET, path).send().unwrap().text().unwrap()
}

fn entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    BTreeMap::from_iter(object.as_object().into_iter().flatten()).into_iter()
}

fn items(array: &Value) -> impl DoubleEndedIterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn text(string: &Value) -> &str {
    string.as_str().unwrap_or_default()
}
