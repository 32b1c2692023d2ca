//! Rejects a list of operations that has a default, such as `matches!(op, Op::Get | Op::Exists)`. A new operation would silently get that
//! default. Ask `Op::traits`, or write a `match` that names every variant.

use std::collections::BTreeSet;

use syn::parse::ParseStream;
use syn::visit::{self, Visit};
use syn::{Expr, Item, Pat, Token};

/// The lists in an item, each as the names of its variants.
pub fn with_default(item: &Item) -> Vec<String> {
    let is_of_op = matches!(item, Item::Impl(block) if matches!(&*block.self_ty, syn::Type::Path(it) if it.path.is_ident("Op")));
    let mut lists = Lists { is_of_op, found: Vec::new() };
    lists.visit_item(item);
    lists.found
}

struct Lists {
    /// `Self` is `Op`.
    is_of_op: bool,
    found: Vec<String>,
}

impl Lists {
    fn variants(&self, pattern: &Pat) -> BTreeSet<String> {
        let mut variants = Variants { is_of_op: self.is_of_op, names: BTreeSet::new() };
        variants.visit_pat(pattern);
        variants.names
    }
}

impl Visit<'_> for Lists {
    fn visit_pat_or(&mut self, list: &syn::PatOr) {
        let cases = BTreeSet::from_iter(
            list.cases.iter().map(|case| self.variants(case)).filter(|it| !it.is_empty()),
        );
        match cases.len() {
            0 | 1 => visit::visit_pat_or(self, list),
            _ => self.found.push(Vec::from_iter(cases.into_iter().flatten()).join(" | ")),
        }
    }

    fn visit_expr_match(&mut self, it: &syn::ExprMatch) {
        let has_default = it.arms.iter().any(|arm| arm.guard.is_none() && self.variants(&arm.pat).is_empty());
        self.visit_expr(&it.expr);
        for arm in &it.arms {
            has_default.then(|| self.visit_pat(&arm.pat));
            arm.guard.iter().for_each(|(_, guard)| self.visit_expr(guard));
            self.visit_expr(&arm.body);
        }
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        let arguments = |input: ParseStream| {
            input.parse::<Expr>().and_then(|_| input.parse::<Token![,]>())?;
            self.visit_pat(&Pat::parse_multi_with_leading_vert(input)?);
            if input.parse::<Option<Token![if]>>()?.is_some() {
                self.visit_expr(&input.parse()?);
            }
            input.parse::<Option<Token![,]>>()
        };
        if call.path.is_ident("matches") {
            call.parse_body_with(arguments).expect("it compiles");
        }
    }
}

struct Variants {
    is_of_op: bool,
    names: BTreeSet<String>,
}

impl Visit<'_> for Variants {
    fn visit_path(&mut self, path: &syn::Path) {
        if let [.., owner, variant] = Vec::from_iter(&path.segments)[..]
            && (owner.ident == "Op" || (self.is_of_op && owner.ident == "Self"))
        {
            self.names.insert(variant.ident.to_string());
        }
    }
}

#[test]
fn only_a_list_with_a_default_is_rejected() {
    let lists = |source: &str| with_default(&syn::parse_str(source).unwrap()).concat();
    for source in [
        "fn f() { matches!(step.op, Op::Get | Op::Set(_) if true); }",
        "fn f() { if let Some(Step { op: Op::Get | Op::Set(_), .. }) = step {} }",
        "impl Op { fn f() { match self { Self::Get | Self::Set(_) => 1, other => 2 } } }",
    ] {
        assert_eq!(lists(source), "Get | Set", "{source}");
    }
    for source in [
        "fn f() { match op { Op::Get | Op::Set(_) => 1, _ if odd => 2, Op::Delete => 3 } }",
        "fn f() { matches!(op, Op::Expect(Expected::Unknown | Expected::Success)); }",
        "impl SetOp { fn f() { matches!(self, Self::Add(_) | Self::All); } }",
    ] {
        assert_eq!(lists(source), "", "{source}");
    }
}
