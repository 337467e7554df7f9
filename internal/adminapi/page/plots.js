import { createElement, createSvgElement } from "./dom.js";
import { createCard } from "./elements.js";
import { formatCount, formatDuration, sumValues } from "./format.js";

const windowMs = 120_000;
// The upper bound of the first bucket of base.Histogram. Each further bound doubles.
const firstBucketMs = 0.25;
const area = { left: 70, right: 590, top: 12, bottom: 128 };

// Derives rates and latencies from the differences between successive summaries.
export class RateHistory {
  #previousSummaries = new Map();
  #previousTime;
  #samples = [];

  addSummaries(summaries) {
    const time = performance.now();
    // Totals restart with the process, so only two summaries of the same process have a difference.
    const pairs = summaries.map((current) => [current, this.#previousSummaries.get(current.instance)])
      .filter(([current, previous]) => current.opened_at === previous?.opened_at);
    const sumIncrease = (getTotal) => sumValues(pairs.map(([current, previous]) => getTotal(current) - getTotal(previous)));
    if (pairs.length > 0) {
      const seconds = (time - this.#previousTime) / 1000;
      const counts = summaries[0].call_duration.counts.map((_, index) => sumIncrease((summary) => summary.call_duration.counts[index]));
      this.#samples.push({
        time,
        calls: sumIncrease((summary) => sumValues(summary.calls_finished)) / seconds,
        runs: sumIncrease((summary) => sumValues(summary.runs_finished)) / seconds,
        failed: sumIncrease((summary) => summary.calls_finished.failed) / seconds,
        p50: estimateQuantile(counts, 0.5),
        p99: estimateQuantile(counts, 0.99),
      });
    }
    this.#samples = this.#samples.filter((sample) => time - sample.time <= windowMs);
    this.#previousSummaries = new Map(summaries.map((summary) => [summary.instance, summary]));
    this.#previousTime = time;
  }

  createPlots() {
    return createElement("div", { "data-key": "plots", class: "columns" },
      createPlot("Finished per second", this.#samples, { calls: "accent", runs: "good", failed: "bad" }, formatCount),
      createPlot("Call latency", this.#samples, { p50: "accent", p99: "warning" }, formatDuration));
  }
}

// Interpolates within the bucket. The result is undefined for an empty histogram.
function estimateQuantile(counts, quantile) {
  let rank = sumValues(counts) * quantile;
  for (const [index, count] of counts.entries()) {
    const upperMs = firstBucketMs * 2 ** index;
    const lowerMs = index === 0 ? 0 : upperMs / 2;
    if (count > 0 && rank <= count) return lowerMs + ((upperMs - lowerMs) * rank) / count;
    rank -= count;
  }
  return undefined;
}

function createPlot(title, samples, toneBySeries, formatValue) {
  const series = Object.entries(toneBySeries);
  const peak = Math.max(1, ...samples.flatMap((sample) => series.map(([name]) => sample[name] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const latest = samples.at(-1);
  const spanMs = Math.max(10_000, latest ? latest.time - samples[0].time : 0);
  const getX = (time) => area.right - ((latest.time - time) / spanMs) * (area.right - area.left);
  const getY = (value) => area.bottom - (value / maximum) * (area.bottom - area.top);
  // A sample without a value interrupts the line. "h0" draws an isolated sample as a dot.
  const buildPath = (name) => samples.map((sample, index) => (sample[name] === undefined ? ""
    : `${samples[index - 1]?.[name] === undefined ? "M" : "L"}${getX(sample.time)},${getY(sample[name])}h0`)).join("");
  const legend = series.map(([name, tone]) =>
    createElement("span", { class: `legend ${tone}` }, `${name} ${latest?.[name] === undefined ? "–" : formatValue(latest[name])}`));
  return createCard([title, legend], createSvgElement("svg", { class: "plot", viewBox: "0 0 594 152", role: "img", "aria-label": title },
    [0, maximum / 2, maximum].map((value) => [
      createSvgElement("line", { x1: area.left, x2: area.right, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: area.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]),
    createSvgElement("text", { x: area.left, y: area.bottom + 18 }, `${Math.round(spanMs / 1000)} s ago`),
    createSvgElement("text", { x: area.right, y: area.bottom + 18, "text-anchor": "end" }, "now"),
    series.map(([name, tone]) => createSvgElement("path", { class: tone, d: buildPath(name) })).reverse()));
}
