//! Reads what each module of a crate defines, imports and names.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use syn::parse::ParseStream;
use syn::visit::{self, Visit};
use syn::{Attribute, Item, UseTree};

/// The segments of a Rust path.
pub type Segments = Vec<String>;

/// By their paths from the crate's root.
pub type Modules = BTreeMap<Segments, Module>;

#[derive(Default)]
pub struct Module {
    pub defined: BTreeSet<String>,
    /// What `use` brings into scope, by its local name.
    pub imports: BTreeMap<String, Segments>,
    pub globs: Vec<Segments>,
    /// Every path in the module, as it is written.
    pub named: Vec<Segments>,
    /// For each method that it defines outside a trait's `impl`, the name of its type.
    pub methods: Vec<String>,
    /// Its [lists of operations](crate::lists) that have a default.
    pub lists: Vec<String>,
}

type Read<'a> = &'a dyn Fn(&Path) -> io::Result<String>;

pub fn parse(root: &Path, read: Read) -> Result<Modules> {
    let mut modules = Modules::new();
    let items = syn::parse_file(&read(root)?)?.items;
    add(&mut modules, Vec::new(), &items, root.parent().unwrap_or(root), read)?;
    Ok(modules)
}

fn add(modules: &mut Modules, path: Segments, items: &[Item], folder: &Path, read: Read) -> Result<()> {
    let mut module = Module::default();
    for item in items {
        let (attributes, name) = header(item);
        if attributes.iter().any(is_test) {
            continue;
        }
        module.defined.extend(name.map(ToString::to_string));
        module.methods.extend(methods(item));
        let Item::Mod(child) = item else {
            module.visit_item(item);
            module.lists.extend(crate::lists::with_default(item));
            continue;
        };
        let (name, folder) = (child.ident.to_string(), folder.join(child.ident.to_string()));
        let items = match &child.content {
            Some((_, items)) => items.clone(),
            None => {
                let source = read(&folder.with_extension("rs")).or_else(|_| read(&folder.join("mod.rs")));
                syn::parse_file(&source.with_context(|| folder.display().to_string())?)?.items
            }
        };
        add(modules, [&path[..], &[name]].concat(), &items, &folder, read)?;
    }
    modules.insert(path, module);
    Ok(())
}

fn methods(item: &Item) -> Vec<String> {
    let Item::Impl(block @ syn::ItemImpl { trait_: None, .. }) = item else { return Vec::new() };
    let syn::Type::Path(owner) = &*block.self_ty else { return Vec::new() };
    let is_method = |item: &&_| matches!(item, syn::ImplItem::Fn(it) if !it.attrs.iter().any(is_test));
    let name = |_| owner.path.segments.last().map(|last| last.ident.to_string());
    block.items.iter().filter(is_method).filter_map(name).collect()
}

fn header(item: &Item) -> (&[Attribute], Option<&syn::Ident>) {
    match item {
        Item::Const(item) => (&item.attrs, Some(&item.ident)),
        Item::Enum(item) => (&item.attrs, Some(&item.ident)),
        Item::Fn(item) => (&item.attrs, Some(&item.sig.ident)),
        Item::Static(item) => (&item.attrs, Some(&item.ident)),
        Item::Struct(item) => (&item.attrs, Some(&item.ident)),
        Item::Trait(item) => (&item.attrs, Some(&item.ident)),
        Item::Type(item) => (&item.attrs, Some(&item.ident)),
        Item::Impl(item) => (&item.attrs, None),
        Item::Mod(item) => (&item.attrs, None),
        Item::Use(item) => (&item.attrs, None),
        _ => (&[], None),
    }
}

fn is_test(attribute: &Attribute) -> bool {
    let condition = attribute.meta.require_list().ok().filter(|list| list.path.is_ident("cfg"));
    attribute.path().is_ident("test") || condition.is_some_and(|list| list.tokens.to_string() == "test")
}

impl Module {
    fn add_use(&mut self, mut path: Segments, tree: &UseTree) {
        let (name, local_name) = match tree {
            UseTree::Path(step) => {
                return self.add_use([path, vec![step.ident.to_string()]].concat(), &step.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_use(path.clone(), tree));
            }
            UseTree::Glob(_) => {
                self.named.push(path.clone());
                return self.globs.push(path);
            }
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(rename) => (&rename.ident, Some(rename.rename.to_string())),
        };
        path.extend((name != "self").then(|| name.to_string()));
        self.imports.extend(local_name.or(path.last().cloned()).map(|name| (name, path.clone())));
        self.named.push(path);
    }

    /// A macro's arguments have no syntax of their own, so this takes whatever looks like a path.
    fn add_paths_in(&mut self, input: ParseStream) -> syn::Result<()> {
        while !input.is_empty() {
            match input.fork().call(syn::Path::parse_mod_style) {
                Ok(_) => self.visit_path(&input.call(syn::Path::parse_mod_style)?),
                Err(_) => input.step(|cursor| match cursor.any_group() {
                    Some((inside, _, _, rest)) => {
                        syn::parse::Parser::parse2(
                            |input: ParseStream| self.add_paths_in(input),
                            inside.token_stream(),
                        )?;
                        Ok(((), rest))
                    }
                    None => Ok(((), cursor.token_tree().map_or(*cursor, |(_, rest)| rest))),
                })?,
            }
        }
        Ok(())
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_use(Vec::new(), &item.tree);
    }

    /// `pub(in path)` is no import.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.named.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        call.parse_body_with(|input: ParseStream| self.add_paths_in(input)).expect("any tokens are accepted");
    }
}
