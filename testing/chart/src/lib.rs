//! Charts over the time of a run, as inline SVG, for reports that need no other file, script or network.
//!
//! Shapes carry only a class. [`STYLE`] gives them their colours, and the page its look.

/// The style sheet of a report.
pub const STYLE: &str = include_str!("page.css");

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 290.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = HEIGHT - 28.0;

/// Makes text safe to put between tags.
pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

/// The least of 1, 2, 5, 10, 20… that is at least `rough`.
pub fn round_step(rough: f64) -> f64 {
    let power = 10_f64.powf(rough.max(1.0).log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= rough).unwrap_or(10.0 * power)
}

/// A chart being drawn. Points are a time in seconds and a value.
pub struct Chart<F> {
    duration_s: f64,
    scale: F,
    svg: String,
}

impl<F: Fn(f64) -> f64> Chart<F> {
    /// A chart with only its axis of time. `scale` says where a value lies between bottom (0) and top (1).
    pub fn new(duration_s: f64, scale: F) -> Self {
        let mut chart = Self { duration_s, scale, svg: String::new() };
        let step = round_step(duration_s / 12.0);
        for at_s in (0..=(duration_s / step) as u32).map(|index| f64::from(index) * step) {
            let (x, y) = (chart.x(at_s), BOTTOM + 20.0);
            chart.svg += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{at_s} s</text>"#);
        }
        chart
    }

    /// Shades a stretch of time, under a flag in one of two rows above the chart.
    pub fn event(&mut self, from_s: f64, until_s: f64, upper_row: bool, label: &str) {
        let (x, height) = (self.x(from_s), BOTTOM - TOP);
        let width = self.x(until_s) - x;
        let flag = if upper_row { 2.0 } else { 17.0 };
        self.svg += &format!(
            r#"<g class="event"><rect x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/>
            <path d="M{x:.1} {flag}V{BOTTOM}"/><text x="{:.1}" y="{}">{}</text></g>"#,
            x + 6.0,
            flag + 10.0,
            escape(label),
        );
    }

    /// A line across the chart, labelled on the axis.
    pub fn level(&mut self, class: &str, value: f64, label: &str) {
        let (x, y) = (LEFT - 8.0, self.y(value));
        self.svg += &format!(
            r#"<g class="{class}"><path d="M{LEFT} {y:.1}H{RIGHT}"/>
            <text x="{x}" y="{:.1}" text-anchor="end">{}</text></g>"#,
            y + 4.0,
            escape(label),
        );
    }

    /// A line through `points`.
    pub fn line(&mut self, class: &str, points: &[(f64, f64)]) {
        self.svg += &format!(r#"<polyline class="{class}" points="{}"/>"#, self.place(points));
    }

    /// The area under `points`.
    pub fn area(&mut self, class: &str, points: &[(f64, f64)]) {
        let [left, right] = [points.first(), points.last()].map(|end| self.x(end.map_or(0.0, |end| end.0)));
        let points = format!("{left:.1},{BOTTOM} {}{right:.1},{BOTTOM}", self.place(points));
        self.svg += &format!(r#"<polygon class="{class}" points="{points}"/>"#);
    }

    /// A rectangle from its lower left to its upper right corner, which shows `tooltip` when pointed at.
    pub fn bar(&mut self, class: &str, from: (f64, f64), to: (f64, f64), tooltip: &str) {
        let (x, y) = (self.x(from.0), self.y(to.1));
        let (width, height) = ((self.x(to.0) - x).max(1.0), self.y(from.1) - y);
        self.svg += &format!(
            r#"<rect class="bar {class}" x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height:.1}">
            <title>{}</title></rect>"#,
            escape(tooltip),
        );
    }

    /// The `<svg>` element.
    pub fn finish(self, title: &str) -> String {
        format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">{}</svg>"#, self.svg)
    }

    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.duration_s).min(1.0)
    }

    fn y(&self, value: f64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * (self.scale)(value).clamp(0.0, 1.0)
    }

    fn place(&self, points: &[(f64, f64)]) -> String {
        points.iter().map(|&(at_s, value)| format!("{:.1},{:.1} ", self.x(at_s), self.y(value))).collect()
    }
}
