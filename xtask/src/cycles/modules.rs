//! Reads the modules of one crate: what each defines, what it imports, and the paths in its code.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, ItemMod, ItemUse, UseTree, Visibility};

use crate::command::Outcome;

/// A path such as `crate::raft::Log`, or a module's place below the root of its crate.
pub type Segments = Vec<String>;

/// Gives the text of a source file, if there is one.
pub type Read<'a> = &'a dyn Fn(&Path) -> Option<String>;

#[derive(Default)]
pub struct Module {
    pub defined: BTreeSet<String>,
    /// By the name that it is given here.
    pub imported: BTreeMap<String, Segments>,
    pub globs: Vec<Segments>,
    /// Every path in its code, and in its imports other than re-exports.
    pub mentioned: BTreeSet<Segments>,
}

/// Every module of the crate whose root is the file `root`, except those that only tests compile.
pub fn load(root: &Path, read: Read) -> Outcome<BTreeMap<Segments, Module>> {
    let mut modules = BTreeMap::new();
    let items = parse(root, read)?;
    add(&mut modules, Vec::new(), &items, root.parent().unwrap_or(root), read)?;
    Ok(modules)
}

fn parse(file: &Path, read: Read) -> Outcome<Vec<Item>> {
    let text = read(file).ok_or_else(|| format!("cannot read {}", file.display()))?;
    syn::parse_file(&text).map(|it| it.items).map_err(|why| format!("{}: {why}", file.display()))
}

fn add(
    modules: &mut BTreeMap<Segments, Module>,
    place: Segments,
    items: &[Item],
    folder: &Path,
    read: Read,
) -> Outcome {
    let mut module = Module::default();
    for item in items {
        let Item::Mod(ItemMod { attrs, ident, content, .. }) = item else {
            module.defined.extend(name_of(item));
            module.visit_item(item);
            continue;
        };
        if is_for_tests(attrs) {
            continue;
        }
        let folder = folder.join(ident.to_string());
        let (beside, inside) = (folder.with_extension("rs"), folder.join("mod.rs"));
        let items = match content {
            Some((_, items)) => items.clone(),
            None => parse(if read(&beside).is_some() { &beside } else { &inside }, read)?,
        };
        add(modules, [&place[..], &[ident.to_string()]].concat(), &items, &folder, read)?;
    }
    modules.insert(place, module);
    Ok(())
}

fn name_of(item: &Item) -> Option<String> {
    let name = match item {
        Item::Const(it) => &it.ident,
        Item::Enum(it) => &it.ident,
        Item::Fn(it) => &it.sig.ident,
        Item::Static(it) => &it.ident,
        Item::Struct(it) => &it.ident,
        Item::Trait(it) => &it.ident,
        Item::Type(it) => &it.ident,
        _ => return None,
    };
    Some(name.to_string())
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

impl Module {
    fn import(&mut self, mut path: Segments, tree: &UseTree, is_private: bool) {
        let (last, name) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree, is_private);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|it| self.import(path.clone(), it, is_private));
            }
            UseTree::Glob(_) => {
                self.mentioned.extend(is_private.then(|| path.clone()));
                return self.globs.push(path);
            }
            UseTree::Name(it) => (&it.ident, None),
            UseTree::Rename(it) => (&it.ident, Some(it.rename.to_string())),
        };
        path.extend((last != "self").then(|| last.to_string()));
        self.mentioned.extend(is_private.then(|| path.clone()));
        self.imported.extend(name.or(path.last().cloned()).map(|name| (name, path)));
    }

    /// A macro's arguments are not parsed, so anything in them that looks like a path counts.
    fn scan(&mut self, tokens: TokenStream) {
        let (mut path, mut colons) = (Vec::new(), 0);
        for token in tokens {
            if matches!(&token, TokenTree::Punct(it) if it.as_char() == ':') {
                colons += 1;
                continue;
            }
            if std::mem::take(&mut colons) != 2 {
                self.mentioned.insert(std::mem::take(&mut path));
            }
            match token {
                TokenTree::Ident(name) => path.push(name.to_string()),
                TokenTree::Group(group) => self.scan(group.stream()),
                TokenTree::Punct(_) | TokenTree::Literal(_) => {}
            }
        }
        self.mentioned.insert(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &ItemUse) {
        if !is_for_tests(&item.attrs) {
            self.import(Vec::new(), &item.tree, matches!(item.vis, Visibility::Inherited));
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mentioned.insert(path.segments.iter().map(|it| it.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        self.scan(call.tokens.clone());
    }

    /// `pub(super)` uses nothing of the parent's.
    fn visit_visibility(&mut self, _: &Visibility) {}
}
