//! Reads a crate's sources, and works out which file uses which. What serves only tests and fuzzers is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use syn::visit::{self, Visit};

/// A module's path from the root of its crate. Each module is one file.
pub type ModulePath = Vec<String>;

pub struct Sources(BTreeMap<ModulePath, Module>);

#[derive(Default)]
struct Module {
    /// What each name that it imports stands for.
    imports: BTreeMap<String, Vec<String>>,
    /// Every path that its code mentions. A re-export is no mention.
    mentions: Vec<Vec<String>>,
    /// Each with the name of its type.
    methods: Vec<(String, String)>,
    calls_on_self: Vec<(String, String)>,
    children: Vec<String>,
    current_type: String,
}

impl Sources {
    pub fn of_crate(name: &str) -> Sources {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
        Sources::read(&|path| {
            let place = root.join(path.join("/"));
            let files = [place.with_extension("rs"), place.join("mod.rs"), place.join("lib.rs")];
            files.iter().find_map(|file| std::fs::read_to_string(file).ok()).expect("every module has a file")
        })
    }

    pub fn read(text_of: &dyn Fn(&[String]) -> String) -> Sources {
        let (mut modules, mut unread) = (BTreeMap::new(), vec![ModulePath::new()]);
        while let Some(path) = unread.pop() {
            let mut module = Module::default();
            module.visit_file(&syn::parse_file(&text_of(&path)).expect("the sources compile"));
            unread.extend(module.children.iter().map(|child| [&path[..], std::slice::from_ref(child)].concat()));
            modules.insert(path, module);
        }
        Sources(modules)
    }

    /// For each file, the others that define what it names, or a method that it calls on `self`.
    pub fn uses(&self) -> BTreeMap<&ModulePath, BTreeSet<&ModulePath>> {
        let uses = self.0.iter().map(|(path, module)| {
            let named = module.mentions.iter().filter_map(|mention| self.resolve(path, mention));
            let called = module.calls_on_self.iter().filter_map(|call| {
                let (home, _) = self.home_of_type(path, &call.0);
                let defines = |(other, it): &(&ModulePath, &Module)| {
                    it.methods.contains(call) && self.home_of_type(other, &call.0).0 == home
                };
                Some(self.0.iter().find(defines)?.0)
            });
            (path, named.chain(called).filter(|&other| other != path).collect())
        });
        uses.collect()
    }

    /// By the type's file and name. Those of traits do not count.
    pub fn method_counts(&self) -> BTreeMap<(&ModulePath, &str), usize> {
        let mut counts = BTreeMap::new();
        for (path, module) in &self.0 {
            module.methods.iter().for_each(|(name, _)| *counts.entry(self.home_of_type(path, name)).or_default() += 1);
        }
        counts
    }

    fn home_of_type<'a>(&'a self, from: &'a ModulePath, name: &'a str) -> (&'a ModulePath, &'a str) {
        (self.resolve(from, &[name.to_string()]).unwrap_or(from), name)
    }

    /// The file that defines what a path names. For another crate's item, that is the file that imports it.
    fn resolve(&self, from: &[String], path: &[String]) -> Option<&ModulePath> {
        let (here, module) = self.0.get_key_value(from)?;
        let Some((first, rest)) = path.split_first() else { return Some(here) };
        match first.as_str() {
            "crate" => self.resolve(&[], rest),
            "super" => self.resolve(from.split_last()?.1, rest),
            "self" => self.resolve(from, rest),
            _ if module.children.contains(first) => self.resolve(&[from, &path[..1]].concat(), rest),
            _ => match module.imports.get(first).filter(|import| import[0] != *first) {
                Some(import) => self.resolve(from, &[import, rest].concat()),
                None => Some(here),
            },
        }
    }
}

impl Module {
    fn import(&mut self, tree: &syn::UseTree, mut prefix: Vec<String>, names: &mut Vec<String>) {
        let (ident, name) = match tree {
            syn::UseTree::Path(path) => {
                prefix.push(path.ident.to_string());
                return self.import(&path.tree, prefix, names);
            }
            syn::UseTree::Group(group) => {
                return group.items.iter().for_each(|item| self.import(item, prefix.clone(), names));
            }
            syn::UseTree::Glob(_) => return self.mentions.push(prefix),
            syn::UseTree::Name(name) => (&name.ident, &name.ident),
            syn::UseTree::Rename(rename) => (&rename.ident, &rename.rename),
        };
        prefix.extend((ident != "self").then(|| ident.to_string()));
        let name = if name == "self" { prefix[prefix.len() - 1].clone() } else { name.to_string() };
        self.imports.insert(name.clone(), prefix);
        names.push(name);
    }
}

fn is_for_tests(attributes: &[syn::Attribute]) -> bool {
    attributes.iter().any(|attribute| attribute.meta.require_list().is_ok_and(|list| list.tokens.to_string() == "test"))
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        if !is_for_tests(&item.attrs) && item.ident != "fuzzing" {
            assert!(item.content.is_none(), "module {} should have a file of its own", item.ident);
            self.children.push(item.ident.to_string());
        }
    }

    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        let mut names = Vec::new();
        self.import(&item.tree, Vec::new(), &mut names);
        if matches!(item.vis, syn::Visibility::Inherited) && !is_for_tests(&item.attrs) {
            self.mentions.extend(names.into_iter().map(|name| vec![name]));
        }
    }

    fn visit_item_impl(&mut self, item: &syn::ItemImpl) {
        let syn::Type::Path(path) = &*item.self_ty else { return visit::visit_item_impl(self, item) };
        self.current_type = path.path.segments.last().expect("a path has a name").ident.to_string();
        for member in item.items.iter().filter(|_| item.trait_.is_none()) {
            if let syn::ImplItem::Fn(method) = member {
                self.methods.push((self.current_type.clone(), method.sig.ident.to_string()));
            }
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_expr_method_call(&mut self, call: &syn::ExprMethodCall) {
        if matches!(&*call.receiver, syn::Expr::Path(receiver) if receiver.path.is_ident("self")) {
            self.calls_on_self.push((self.current_type.clone(), call.method.to_string()));
        }
        visit::visit_expr_method_call(self, call);
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        let names = Vec::from_iter(path.segments.iter().map(|segment| segment.ident.to_string()));
        // A lone name in lower case is a variable, which may well be called after a module.
        if names.len() > 1 || names[0].starts_with(char::is_uppercase) {
            self.mentions.push(names);
        }
        visit::visit_path(self, path);
    }
}
