//! A macro for enums that are counted or chosen at random.

/// Declares a fieldless enum with a constant `ALL` that lists its variants.
macro_rules! enum_with_all {
    ($(#[$doc:meta])* $vis:vis enum $name:ident { $($(#[$variant_doc:meta])* $variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        $vis enum $name { $($(#[$variant_doc])* $variant,)* }

        impl $name {
            pub(crate) const ALL: &[$name] = &[$($name::$variant,)*];
        }
    };
}
pub(crate) use enum_with_all;
