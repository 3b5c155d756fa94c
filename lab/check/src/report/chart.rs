//! Small SVG charts, so that the page needs no script and nothing from the internet.

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 240.0;
const LEFT: f64 = 50.0;
const RIGHT: f64 = 14.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = 38.0;
const LANE: f64 = 18.0;

/// A chart with both axes from zero. Classes name the colours in `style.css`.
pub(super) struct Chart {
    width: f64,
    x_max: f64,
    y_max: f64,
    lanes: usize,
    body: String,
}

impl Chart {
    pub(super) fn new(x: (&str, f64), y: (&str, f64)) -> Self {
        Self::sized(WIDTH, x, y)
    }

    pub(super) fn wide(x: (&str, f64), y: (&str, f64)) -> Self {
        Self::sized(2.0 * WIDTH + 40.0, x, y)
    }

    fn sized(width: f64, (x_name, x_max): (&str, f64), (y_name, y_max): (&str, f64)) -> Self {
        let y_step = step(y_max);
        let y_max = (y_max / y_step).ceil().max(1.0) * y_step;
        let mut chart = Self { width, x_max: x_max.max(1.0), y_max, lanes: 0, body: String::new() };
        for tick in ticks(y_step, y_max) {
            let (y, right) = (chart.y(tick), width - RIGHT);
            chart.body += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{right}"/>"#);
            chart.text(LEFT - 6.0, y + 4.0, "end", &tick.to_string());
        }
        for tick in ticks(step(chart.x_max * WIDTH / width).max(1.0), chart.x_max) {
            chart.text(chart.x(tick), HEIGHT - BOTTOM + 15.0, "middle", &tick.to_string());
        }
        chart.text((LEFT + width) / 2.0, HEIGHT - 6.0, "middle", x_name);
        chart.text(0.0, 10.0, "start", y_name);
        chart
    }

    pub(super) fn line(&mut self, class: &str, points: impl Iterator<Item = (f64, f64)>) {
        let points: Vec<_> = points.map(|(x, y)| format!("{:.1},{:.1}", self.x(x), self.y(y))).collect();
        self.body += &format!(r#"<polyline class="{class}" points="{}"/>"#, points.join(" "));
    }

    pub(super) fn bar(&mut self, class: &str, (from, until): (f64, f64), height: f64, tip: &str) {
        self.rect(class, (from, until), (self.y(height), self.y(0.0) - self.y(height)), tip);
    }

    /// A vertical line with a name.
    pub(super) fn mark(&mut self, at: f64, name: &str) {
        let x = self.x(at);
        self.body += &format!(r#"<path class="mark" d="M{x:.1} {TOP}V{}"/>"#, HEIGHT - BOTTOM);
        let anchor = if x > self.width - 60.0 { "end" } else { "middle" };
        self.text(x, TOP - 4.0, anchor, name);
    }

    /// A named row of spans beneath the chart, on the same time axis.
    pub(super) fn lane(&mut self, class: &str, name: &str, spans: &[(f64, f64, String)]) {
        let top = HEIGHT + self.lanes as f64 * LANE;
        self.lanes += 1;
        for (from, until, tip) in spans {
            self.rect(class, (*from, *until), (top + 2.0, LANE - 4.0), tip);
        }
        let first = spans.iter().map(|span| self.x(span.0)).fold(self.width, f64::min);
        let last = spans.iter().map(|span| self.x(span.1)).fold(0.0, f64::max);
        match (first > 170.0, last < self.width - 170.0) {
            (true, _) => self.text(first - 5.0, top + 13.0, "end", name),
            (_, true) => self.text(last + 5.0, top + 13.0, "start", name),
            _ => self.text(first + 5.0, top + 13.0, "start", name),
        }
    }

    pub(super) fn finish(self, title: &str, caption: &str) -> String {
        let (width, height) = (self.width, HEIGHT + self.lanes as f64 * LANE);
        let class = if width > WIDTH { "wide" } else { "" };
        format!(
            r#"<figure class="{class}"><h3>{title}</h3><svg role="img" aria-label="{title}" viewBox="0 0 {width} {height}">{}</svg><figcaption>{caption}</figcaption></figure>"#,
            self.body
        )
    }

    fn rect(&mut self, class: &str, (from, until): (f64, f64), (y, height): (f64, f64), tip: &str) {
        let (x, width) = (self.x(from), (self.x(until) - self.x(from)).max(0.5));
        self.body += &format!(
            r#"<rect class="{class}" x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height:.1}"><title>{}</title></rect>"#,
            escape(tip)
        );
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, text: &str) {
        self.body +=
            &format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{}</text>"#, escape(text));
    }

    fn x(&self, value: f64) -> f64 {
        LEFT + (value / self.x_max).clamp(0.0, 1.0) * (self.width - LEFT - RIGHT)
    }

    fn y(&self, value: f64) -> f64 {
        HEIGHT - BOTTOM - (value / self.y_max).clamp(0.0, 1.0) * (HEIGHT - TOP - BOTTOM)
    }
}

/// A round distance between ticks that gives about five of them.
fn step(max: f64) -> f64 {
    let rough = max.max(5.0) / 5.0;
    let power = 10_f64.powf(rough.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= rough).unwrap_or(10.0 * power)
}

fn ticks(step: f64, max: f64) -> impl Iterator<Item = f64> {
    (0..).map(move |tick| f64::from(tick) * step).take_while(move |&tick| tick <= max)
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
