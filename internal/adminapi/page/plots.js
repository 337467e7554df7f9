import { createElement, createSvgElement } from "./dom.js";
import { createCard } from "./elements.js";
import { formatCount, formatDuration, sumValues } from "./format.js";

const windowMs = 120_000;
// An older sample is not shown as the current value, and no line leads from it to the next.
const maxSampleAgeMs = 5000;
// The upper bound of the first bucket of base.Histogram. Each further bound doubles.
const firstBucketMs = 0.25;
const area = { left: 70, right: 590, top: 12, bottom: 128 };

// Derives rates and latencies from the differences between successive summaries.
export class RateHistory {
  #previousSummaries = new Map();
  #previousTime;
  #samples = [];

  // summaries are those of the instanceCount instances that have current figures.
  addSummaries(summaries, instanceCount) {
    const time = performance.now();
    // Totals restart with the process, so only two summaries of the same process have a difference.
    const pairs = summaries.map((current) => [current, this.#previousSummaries.get(current.instance)])
      .filter(([current, previous]) => current.opened_at === previous?.opened_at);
    const sumIncrease = (getTotal) => sumValues(pairs.map(([current, previous]) => getTotal(current) - getTotal(previous)));
    if (pairs.length === 0 || time - this.#previousTime > windowMs) {
      this.#samples.push({ time });
    } else {
      const seconds = (time - this.#previousTime) / 1000;
      const counts = summaries[0].call_duration.counts.map((_, index) => sumIncrease((summary) => summary.call_duration.counts[index]));
      this.#samples.push({
        time,
        isPartial: pairs.length < instanceCount,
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
      createPlot("Finished per second", this.#samples, { calls: "accent", runs: "good", failed: "bad" }, formatCount, "≥ "),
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

// partialPrefix marks a value that lacks some instances.
function createPlot(title, samples, toneBySeries, formatValue, partialPrefix = "") {
  const series = Object.entries(toneBySeries);
  const peak = Math.max(1, ...samples.flatMap((sample) => series.map(([name]) => sample[name] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const now = performance.now();
  const latest = samples.findLast((sample) => now - sample.time <= maxSampleAgeMs);
  const spanMs = Math.max(10_000, now - (samples[0]?.time ?? now));
  const getX = (time) => area.right - ((now - time) / spanMs) * (area.right - area.left);
  const getY = (value) => area.bottom - (value / maximum) * (area.bottom - area.top);
  // A sample without a value interrupts the line. "h0" draws an isolated sample as a dot.
  const continuesLine = (name, index) => samples[index - 1]?.[name] !== undefined && samples[index].time - samples[index - 1].time <= maxSampleAgeMs;
  const buildPath = (name) => samples.map((sample, index) => (sample[name] === undefined ? ""
    : `${continuesLine(name, index) ? "L" : "M"}${getX(sample.time)},${getY(sample[name])}h0`)).join("");
  const formatLatest = (name) => {
    if (latest?.[name] === undefined || (latest.isPartial && latest[name] === 0)) return "–";
    return (latest.isPartial ? partialPrefix : "") + formatValue(latest[name]);
  };
  const legend = series.map(([name, tone]) => createElement("span", { class: `legend ${tone}` }, `${name} ${formatLatest(name)}`));
  return createCard([title, legend], createSvgElement("svg", { class: "plot", viewBox: "0 0 594 152", role: "img", "aria-label": title },
    [0, maximum / 2, maximum].map((value) => [
      createSvgElement("line", { x1: area.left, x2: area.right, y1: getY(value), y2: getY(value) }),
      createSvgElement("text", { x: area.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]),
    createSvgElement("text", { x: area.left, y: area.bottom + 18 }, `${Math.round(spanMs / 1000)} s ago`),
    createSvgElement("text", { x: area.right, y: area.bottom + 18, "text-anchor": "end" }, "now"),
    series.map(([name, tone]) => createSvgElement("path", { class: tone, d: buildPath(name) })).reverse()));
}
