//! Switches for an experiment, from the environment.

macro_rules! knob {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|text| text.parse().ok()));
        *VALUE
    }};
}
